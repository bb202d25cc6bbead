# site-clock-hides-failed-programs

**Found by** an independent test of the real programs.

**Symptom.** A site's wrong date hides failed programs from the history and alerts.

**Cause**, by the tester's reading. Events are dated and filtered by different clocks.

**Status.** Open.

**Test.** `test_history_lists_a_failure_on_a_site_with_a_wrong_date` in tests/cluster/test_known_programs.py, expected to fail.
