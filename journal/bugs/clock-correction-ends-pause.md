# clock-correction-ends-pause

**Found by** an independent test of the real programs.

**Symptom.** A clock that is briefly behind ends `neap pause`.

**Cause.** The supervisor lowered the pause's end to the next start by the current clock, so that a pause taken with a clock that
was ahead would end. That discarded the true end.

**Fix.** It saves both ends. The earlier one is revoked when the clock returns to the time before the true end, and ends the pause
only if the clock reaches it first.

**Test.** `test_pause_after_the_clock_was_set_back` in tests/cluster/test_schedule.py.
