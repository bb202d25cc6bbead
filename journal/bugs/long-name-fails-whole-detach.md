# A scenario name of 245 bytes failed the whole `run --detach`

Found by the independent test of the forecast at 7f9a980. No scenario was submitted.

**Cause.** The attempt records are written before the jobs start, and one invalid item name ended the command.

**Fix.** That error is left to the scenario's own job.

**Test.** `test_name_that_is_too_long_fails_only_its_own_scenario` in tests/cluster/test_flood_publication.py.
