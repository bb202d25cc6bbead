# A flat tributary leaves the river's upstream edge open

**Found by** the independent test of b438f2e. Release 0.6.0 has it too.

**Symptom.** A tributary that is flatter than its river joins above the inflow, and needs no inflow of its own. 70 of 80 m3/s arrive, with no
warning. Listing the upstream edge in `closed_edges` avoids it.

**Cause**, by the tester's reading. `find_river_ends` stops at the first depth with an end on each side, which reaches the tributary's end but not the river's.

**Fix.** `correct_terminal_reaches` traces the channel to its greatest depth, and closes each end above the inflow whose own reach rises from its
last junction. It shares the costs and limits of [the fix for forks](inflow-below-fork-closes-outlet.md).

**Test.** `test_tributary_that_is_flatter_than_its_river_leaves_the_upstream_edge_closed` in tests/cluster/test_flood_river_course.py.
