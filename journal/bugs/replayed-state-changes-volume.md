# A replayed state lost or gained water

**Found by** the independent test of the forecast's changes after caf1e16. 4598a5c caused it, and no release has it.

**Symptom.** A state between two multiples of five minutes started the next forecast with 6,000 of 10,800 m3 if that scenario dropped an inflow.

**Cause.** The steps before the state's time were replayed with the new scenario's boundaries, storms and losses.

**Fix.** The replay is undone; see [split-forecast-unaligned-time](split-forecast-unaligned-time.md).

**Test.** `test_state_keeps_its_volume_when_the_next_scenario_differs` in tests/cluster/test_flood_split.py.
