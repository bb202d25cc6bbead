#!/bin/sh
# A purge keeps the key and /var/lib/neap, which may hold the last replica of a shard.
set -e
if [ "$1" = purge ]; then
  deb-systemd-helper purge neap.service >/dev/null
fi
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
