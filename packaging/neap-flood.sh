#!/bin/sh
# Starts the archive's neap-flood with the bundled GDAL and PROJ data. The machine's own GDAL plugins may have been
# built for another version, so none is loaded.
root=$(dirname "$(dirname "$(readlink -f "$0")")")
export GDAL_DATA="$root/share/gdal" GDAL_DRIVER_PATH=disable PROJ_DATA="$root/share/proj"
exec "$root/libexec/neap-flood" "$@"
