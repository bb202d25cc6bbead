# misspelled-option-keeps-old-summary

**Found by** an independent test of the real programs.

**Symptom.** `collect river --max-age 5 --output-dir DIR` left the earlier `summary.json`.

**Cause.** The unknown option's value counted as a second argument, which selects `DIR/river`.

**Fix.** A word after an unknown option may be either, so the directories of each possible count are withdrawn. The valid options
come from the real parser. Misspellings of `--output-dir` that start with `o` or `dir`, and of `--detach` with `det`, are recognized.

**Test.** `test_misspelled_option_withdraws_*` in tests/cluster/test_flood_publication.py.
