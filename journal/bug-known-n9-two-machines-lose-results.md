# known-n9-two-machines-lose-results

**Found by** the independent test of histories at 7f9a980.

**Symptom.** The loss of two machines loses results of programs that succeeded.

**Cause**, by the tester's reading. `publish_outcome` leaves the result on two replicas only.

**Status.** Open.

**Test.** `test_result_outlives_two_machines` in tests/cluster/test_known_recovery.py, expected to fail.
