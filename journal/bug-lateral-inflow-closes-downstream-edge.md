# lateral-inflow-closes-downstream-edge

**Found by** an independent test of the real programs.

**Symptom.** A second inflow on a nearly level reach can close the river's outlet, with no warning.

**Cause**, by the tester's reading. The outlet is taken for that inflow's upstream end.

**Status.** Open for a level reach with the main inflow on the edge. Inflows inside both outer thirds are now refused.

**Test.** `test_inflows_near_both_ends_of_a_level_channel_are_refused`; none for the open case.
