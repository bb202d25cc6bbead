# site-clock-hides-failed-programs

**Found by** an independent test of the real programs.

**Symptom.** Sites that were two days behind hid failed programs from the history and from `neap_failed_programs`.

**Cause.** A catalog shard dates events by its own clock, and filtered them by a time from the reader's.

**Fix.** Each reply has the shard's present time. If it is over a minute wrong, the reader asks for all events, converts their
times and filters them itself. A primary with a correct clock may have dated some, so each time becomes the later of its two
readings that is not in the future. The conversion therefore never hides an event. What remains is
[corrected-clock-hides-earlier-events](corrected-clock-hides-earlier-events.md).

**Cost.** One more request for each shard with a wrong clock.

**Test.** `test_history_lists_a_failure_on_a_site_with_a_wrong_date` in tests/cluster/test_wrong_date.py.
