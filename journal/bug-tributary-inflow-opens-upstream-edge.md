# A tributary's inflow leaves the river's upstream edge open

**Found by** the independent test of the forecast's changes after caf1e16. Release 0.5.0 has it too.

**Symptom.** A tributary with its own inflow joins a river above the river's inflow. 6.8 of 30 m3/s leave through the upstream edge, with no warning.

**Cause**, by the tester's reading. `find_river_ends` takes an upstream end for a distributary if it is lower than any other inflow on that side.

**Attempt.** None at the cause. A [change that exposed it more](bug-plain-river-refused.md) was undone. One river that it accepted lost 65% with
the confluence below the inflow and a pool of 1 m, so there may be a second cause. An untried fix compares the end with the bed where its path
and that of the other inflow diverge.

**Test.** `test_inflow_of_a_tributary_above_the_rivers_inflow_arrives_downstream` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
