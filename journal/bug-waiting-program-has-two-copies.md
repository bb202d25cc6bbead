# waiting-program-has-two-copies

**Found by** an independent test of the real programs.

**Symptom.** The loss of two machines loses programs that still wait for their first worker.

**Cause**, by the tester's reading. Only a running attempt gets a checkpoint.

**Status.** Open.

**Test.** `test_program_that_waits_for_workers_outlives_two_machines` in tests/cluster/test_known_recovery.py, expected to fail.
