# split-forecast-rain-only

**Found by** the independent test of the forecast at 7f9a980.

**Symptom.** On steep terrain, a split forecast differs from the whole one by up to 4 cm.

**Cause**, by the tester's reading. Probably `plan_window` shifts the rounds over which rain is averaged.

**Status.** Open.

**Test.** `test_split_forecast_on_steep_terrain_has_the_same_peaks` in tests/cluster/test_known_flood.py, expected to fail.
