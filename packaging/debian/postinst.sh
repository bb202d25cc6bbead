#!/bin/sh
set -e
if [ "$1" = configure ]; then
  adduser --quiet --system --group --no-create-home --home /nonexistent neap
  # This keeps the unit disabled if the administrator has disabled it.
  deb-systemd-helper enable neap.service >/dev/null
  if [ -d /run/systemd/system ]; then
    systemctl daemon-reload
    deb-systemd-invoke restart neap.service
  fi
fi
