# A dry side channel reversed a river

**Found by** the independent test of the forecast in release 0.6.0.

**Symptom.** A river with a pool, a side channel and an inflow in its last third ran backwards: 0 of 30 m3/s arrived, with no warning.

**Cause.** The pool hid the bed's trend, and the gap at the confluence hid the banks'. The reach counted as level, so it ran away from the end near the inflow.

**Fix.** That convention no longer applies against the median trend of the banks, which a gap does not affect, unless the inflow is within
16 cells of the end. The scenario is refused with both ends.

**What failed.** Without that exception, a river with rough banks and an inflow in its third row was refused.

**Cost.** Rough banks can still have a false median trend, so an occasional nearly level river that ran correctly is now refused.

**Test.** `test_pool_and_dry_side_channel_do_not_reverse_a_river` in tests/cluster/test_flood_river_course.py.
