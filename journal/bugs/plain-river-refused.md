# plain-river-refused

**Found by** the independent test of the changes 005adbc..dbe9a85. It is a regression of 0.5.0.

**Symptom.** Of 705 random rivers that 0.4.0 ran correctly, 45 were refused because their direction was unclear; most had a tributary.

**Cause.** The profile joined the paths from the inflow to both ends, so it climbed a tributary and descended it again. The gap in
a bank at a confluence hid the banks' trend. Each inflow was judged alone, and a stage did not confirm a weak trend.

**Attempt** (86707be, undone). `trace_course` follows the river from end to end. The banks' trend ignores outliers. The stage and all inflows on the
course together suggest a direction. The only inflow within eight cells of an end overrules a trend that is not certain.

With it, nine of the 705 were still refused. In each the inflow is far from the upstream end and one weak trend is the only evidence, or the
bed rises by over 0.25 m. 0.4.0 accepted such evidence, and so was wrong in 30 of the generators' 800 rivers. Now one misses its
discharge: a ditch with a hump of 3 m, which does drain backwards.

**What failed.** Ignoring the bed's outliers too turned pools into trends, and refused three rivers that 0.5.0 accepts.

**Why it was undone.** Of 502 rivers of an independent test, five that 0.5.0 refuses were accepted and
[lost 8 to 65% of their water](tributary-inflow-opens-upstream-edge.md).
It is unsafe even without that bug: of 600 random rivers, it refused five that 0.6.0 runs correctly, and accepted 23 more forks with a dry arm.

**Partial fix.** Two rules apply only to rivers that would be refused. An inflow on a tributary is judged by the river's course from end to end.
Certain trends of the bed and of the banks' median confirm each other. Rivers with pools or only weak trends are still refused.

**Test.** `test_inflows_of_a_random_river_and_its_tributary_arrive_downstream` in tests/cluster/test_flood_river_course.py, and
`test_only_inflow_at_the_edge_decides_against_a_pool` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Closed. Such refusals are now [intended](../flood-river-direction.md), and give the line that resolves them. The expected failure passes, in tests/cluster/test_flood_river_course.py.
