# misspelled-option-keeps-old-summary

**Found by** an independent test of the real programs.

**Symptom.** A misspelled option with a value leaves the earlier `summary.json`.

**Cause**, by the tester's reading. `parse_invalid_command` counts the value as an argument.

**Status.** Open.

**Test.** None yet.
