#!/usr/bin/env bash
# Usage: check_model.sh MODEL [-DNAME=VALUE...]
# Searches all states of a Promela model. The exit code is 0 only if the search was complete and found no error.
set -euo pipefail

work_directory=$(mktemp --directory)
trap 'rm -r "$work_directory"' EXIT
cp "$1" "$work_directory/model.pml"
cd "$work_directory"
shift

spin "$@" -a model.pml
# A mutation is found early, so its compilation takes longer than its search.
[[ $* == *MUTATION* ]] && optimization=-O0 || optimization=-O1
# With NOSTUTTER, a run that ends at an accept label is not a cycle.
gcc "$optimization" -w -DNOREDUCE -DNOSTUTTER -DNOFAIR -DMEMLIM=2048 -o pan pan.c
search_options=(-n -w23)
if grep --quiet '^accept:' model.pml; then
  search_options+=(-a)
fi
./pan "${search_options[@]}" | tee report.txt
grep --quiet 'errors: 0$' report.txt && ! grep --quiet -E 'Search not completed|depth too small' report.txt
