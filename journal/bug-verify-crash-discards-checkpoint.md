# verify-crash-discards-checkpoint

**Found by** the independent test of execution at 7f9a980.

**Symptom.** One crash can restart a `--verify` program from its beginning.

**Cause**, by the tester's reading. `check_task_sites` does not wait for suspect sites.

**Status.** Open.

**Test.** `test_one_crash_does_not_restart_a_verified_program` in tests/cluster/test_known_programs.py, expected to fail.
