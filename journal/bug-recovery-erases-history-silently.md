# recovery-erases-history-silently

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A recovery erases history with no event.

**Cause**, by the tester's reading. A recovery records no event.

**Status.** Open.

**Test.** `test_history_reports_a_recovery_that_erased_it` in tests/cluster/test_known_recovery.py, expected to fail.
