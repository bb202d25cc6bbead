# Some nearly level rivers still lose water

**Found by** random rivers, in the tests of the fixes for [tributaries](tributary-inflow-opens-upstream-edge.md) and [forks](inflow-below-fork-closes-outlet.md).

**Symptom.** Eight rivers that had lost water among some 1,700 were run again at f96a745, and delivered 0 to 92% of their inflows downstream. Three got the warning of an open edge
beside an inflow, and five no warning of the loss. Four of those five fall by only 0.3 to 0.6 m in all, with noise of up to 0.1 m or a pool of up to 1 m.

**Cause**, not traced for each. The direction comes from trends of the bed and banks, and from the inflows' positions. Noise or a pool that is as deep as the fall can reverse a trend.

**Fixed part.** Without a clear trend, an inflow's position decided even against the slope. The scenario is now refused if the bed and the banks both slope the other way,
unless the inflow is within 16 cells of the end. Of 100 undulating rivers with two inflows in their last third, 48 had lost water, and 3 still do
(`test_position_of_inflows_does_not_overrule_a_weak_slope`).

**Other attempts.** The two fixes above, and one that was [undone](plain-river-refused.md). Each stricter rule also refused rivers that had run correctly.
Demanding `closed_edges` for every inflow that is not on the outline was not tried, since it would refuse most plain scenarios.

**Test.** `test_nearly_level_noisy_river_with_two_inflows_runs_downstream` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Fixed by [refusing where the fall is not clear](../flood-river-direction.md). Its test is now seed 33 of `test_position_of_inflows_does_not_overrule_a_weak_slope`.
