# lateral-inflow-closes-downstream-edge

**Found by** an independent test of the real programs.

**Symptom.** A second inflow on a nearly level reach closed the river's outlet, with no warning: 0.2 of 16 m³/s arrived.

**Cause.** `close_upstream_faces` takes a low point for upstream if a farther one is no higher. It counted points that were
already closed, such as the first inflow's own edge, and points outside the channel.

**Fix.** Only open faces are exits. `close_river_entries` handles the channels that it can trace first, and no inflow closes
the outlet of another. Of 300 random reaches with two inflows, 275 now deliver both and 25 are refused as ambiguous.

**Test.** `test_lateral_inflow_on_a_nearly_level_reach_leaves_the_outlet_open` in tests/cluster/test_flood_river_course.py.
