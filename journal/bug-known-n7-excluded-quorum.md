# known-n7-excluded-quorum

**Found by** the independent test of histories at 7f9a980.

**Symptom.** After `neap recover`, a cut-off quorum of excluded voters serves old values.

**Cause**, by the tester's reading. A client cannot distinguish the two groups.

**Status.** Open.

**Test.** `test_excluded_voters_serve_no_overwritten_value` in tests/cluster/test_known_recovery.py, expected to fail.
