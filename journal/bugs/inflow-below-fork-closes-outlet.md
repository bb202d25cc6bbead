# An inflow below a fork closes its arm's outlet

**Found by** random rivers with distributaries, in the test of [another fix](tributary-inflow-opens-upstream-edge.md). Release 0.6.0 has it too.

**Symptom.** A river divides, and an inflow lies on one arm, near its outlet. That outlet is closed, and the water leaves through the other arm
or the upstream edge, with no warning. Many similar scenarios are refused. The independent test of b438f2e found it too, and also with a
fork just below the inflow, where `close_upstream_faces` closes the higher outlet.

**Cause.** `find_river_ends` judges the course between the lowest ends on the two sides of the inflow, and here both are outlets. Its profile rises and
falls, so it counts as level or follows the steeper arm.

**Fix.** After the entries are closed, `correct_terminal_reaches` judges each end of a channel with junctions by its own reach, from its last junction.
A closed end to which the bed and the banks certainly fall is reopened. If they fall only slightly or unevenly, the scenario is refused with the end's location.

**What failed.** Reopening an end on the trend of its banks alone lost 6% of one random river, so the bed must be certain.

**Cost.** Of 480 random rivers, two that ran correctly are refused, and none newly loses water. Loading searches the channel once for each pair of ends; this was not timed.

**Limits.** A reach of under 16 cells is not judged. Only the eight lowest ends count, if they have banks of 1 m and are under 3 m above the inflow.

**Status.** Fixed. [One rule](../flood-river-direction.md) has replaced the fix above. The finder's case with the fork below the inflow had another cause: the
outlet's slope is measured over 36 cells, and that profile turned into the steeper arm. The main arm got 27% of the discharge with 29 cells below the fork, 53% with 21, and
the correct 41% with 39. A falling reach that is shorter now supplies the slope (`test_main_arm_keeps_its_share_at_a_fork_below_the_inflow`).

**Test.** `test_inflow_below_a_distributary_leaves_its_own_outlet_open`, `test_both_arms_of_a_fork_above_the_inflow_drain` and
`test_short_arm_with_a_slight_fall_needs_a_stage` in tests/cluster/test_flood_river_course.py.
