# Peak depths omitted the initial state

Found by the independent test of the forecast at 7f9a980. gauges.csv reached 1.05 m, but the warning depth of 1.04 m was
not listed.

**Cause.** Peaks were recorded only after each step.

**Fix.** The first round starts its peaks from the initial depths.

**Test.** `test_initial_depth_counts_as_a_peak` in tests/cluster/test_flood_warm_start.py.
