#!/bin/sh
set -e
# prerm has stopped the site, so it must also start after a failed upgrade or removal.
if [ "$1" = configure ] || [ "$1" = abort-upgrade ] || [ "$1" = abort-remove ]; then
  adduser --quiet --system --group --no-create-home --home /nonexistent neap
  # This keeps the unit disabled if the administrator has disabled it.
  deb-systemd-helper enable neap.service >/dev/null
  if [ -d /run/systemd/system ]; then
    systemctl daemon-reload
    deb-systemd-invoke restart neap.service
  fi
fi
