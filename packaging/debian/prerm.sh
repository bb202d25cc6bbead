#!/bin/sh
# The site also stops before an upgrade, so that the old daemon never starts a worker of the new version.
set -e
if [ -d /run/systemd/system ]; then
  deb-systemd-invoke stop neap.service
fi
