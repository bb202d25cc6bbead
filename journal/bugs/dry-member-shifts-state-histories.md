# A dry member shifted the step histories of a state

**Found by** the independent test of the forecast's changes after caf1e16. 4598a5c caused it, and no release has it.

**Symptom.** A tiled forecast of 120 s with one dry member saved another state than `--sequential`, and the next member lost its rain.

**Cause**, by the tester's reading. The dry member ended before it recorded the history that the replay needed.

**Fix.** The replay is undone; see [split-forecast-unaligned-time](split-forecast-unaligned-time.md).

**Test.** `test_short_forecast_with_a_dry_member_saves_the_same_state_in_all_modes` in tests/cluster/test_flood_split.py.
