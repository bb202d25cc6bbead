# refused-detach-is-invisible

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A `run --detach` with a usage error raises no alert.

**Cause**, by the tester's reading. `record_invalid_command` does not call `report_failure`.

**Status.** Open.

**Test.** `test_refused_detached_run_is_listed_as_failed` in tests/cluster/test_known_flood.py, expected to fail.
