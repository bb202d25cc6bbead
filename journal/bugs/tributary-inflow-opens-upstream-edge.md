# A tributary's inflow left the river's upstream edge open

**Found by** the independent test of the forecast's changes after caf1e16. Releases 0.5.0 and 0.6.0 have it.

**Symptom.** A tributary with its own inflow joined a river above the river's inflow. 6.8 of 30 m3/s left through the upstream edge, with no warning.

**Cause.** `find_river_ends` took an upstream end for a distributary if it was lower than any other inflow on that side. A second cause needed a
stage: seen from the tributary, both ends of the river are downstream, and the one without the stage was protected as the outlet.

**Fix.** `measure_branches` finds the junction of each such end with the other inflow's water, and fits the bed and banks from there to the end.
A branch that rises is closed, and one that falls drains. The straighter continuation of the lower reach needs less evidence to be closed, and more
to stay open. An undetermined end that is still open is an error with its location. An end downstream of an inflow is closed if the terrain clearly
rises to it, and is not protected if another inflow is beside it.

**What failed.** A profile that starts at the junction has a gap in a bank, so level distributaries seemed to rise. It now omits up to eight cells.

**Cost.** Of 1,200 random rivers, two that 0.6.0 ran correctly are now refused for an undetermined branch.

**Related.** See also [a flat tributary](flat-tributary-opens-upstream-edge.md),
[a short side channel](short-side-channel-drains-river.md) and
[an inflow below a fork](inflow-below-fork-closes-outlet.md). Water still leaves, with a warning, where the bed falls to the edge beside an inflow.

**Test.** The tests with `tributary` in their names in tests/cluster/test_flood_river_course.py.
