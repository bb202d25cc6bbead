#!/bin/sh
# Runs SWMM with a triangular storm. Usage: run_member.sh PEAK_MM_PER_H RISE_MINUTES
set -eu
minute=0
while [ "$minute" -le $((2 * $2)) ]; do
  distance=$((minute < $2 ? $2 - minute : minute - $2))
  printf '%d:%02d %d\n' $((minute / 60)) $((minute % 60)) $(($1 * ($2 - distance) / $2))
  minute=$((minute + 5))
done >storm.dat
exec run-swmm sewer.inp sewer.rpt sewer.out
