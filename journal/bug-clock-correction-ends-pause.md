# clock-correction-ends-pause

**Found by** an independent test of the real programs.

**Symptom.** A clock that is briefly behind ends `neap pause`.

**Cause**, by the tester's reading. `Supervisor::run_loop` shortens the pause permanently.

**Status.** Open.

**Test.** `test_pause_outlasts_a_clock_that_was_behind` in tests/cluster/test_known_commands.py, expected to fail.
