# Repeating a night deleted the state that it starts from

Found by the independent test of the forecast at 7f9a980. With a later `save_state_at`, a further repetition failed.

**Cause.** Only the last state before the new one was kept.

**Fix.** All states from the forecast's start time on are kept too, and older ones are deleted only after the summary is
published.

**Test.** `test_night_can_be_repeated_with_any_save_time` in tests/cluster/test_flood_publication.py.
