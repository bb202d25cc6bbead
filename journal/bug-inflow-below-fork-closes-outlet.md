# An inflow below a fork closes its arm's outlet

**Found by** random rivers with distributaries, in the test of [another fix](bug-tributary-inflow-opens-upstream-edge.md). Release 0.6.0 has it too.

**Symptom.** A river divides, and an inflow lies on one arm, near its outlet. That outlet is closed, and the water leaves through the other arm
or the upstream edge, with no warning. Many similar scenarios are refused. The independent test of b438f2e found it too, and also with a
fork just below the inflow, where `close_upstream_faces` closes the higher outlet.

**Cause.** `find_river_ends` judges the course between the lowest ends on the two sides of the inflow, and here both are outlets. Its profile rises and
falls, so it counts as level or follows the steeper arm.

**Attempt.** A median trend of the banks refuses a few of these rivers. 86707be accepted more of them with a closed outlet. A fix must judge each reach between junctions separately.

**Test.** `test_inflow_below_a_distributary_leaves_its_own_outlet_open` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
