# A split at a fraction of a second replayed negative rain

**Found by** the independent test of the forecast's changes after caf1e16. 4598a5c caused it, and no release has it.

**Symptom.** With `save_state_at = 290.1`, the peak depth was 0.484 m instead of 0.568 m.

**Cause.** The replay started at a rounded time, just before the first saved rain sample.

**Fix.** The replay is undone; see [split-forecast-unaligned-time](split-forecast-unaligned-time.md).

**Test.** `test_state_keeps_its_volume_when_the_next_scenario_differs` in tests/cluster/test_flood_split.py.
