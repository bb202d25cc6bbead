# lateral-inflow-closes-downstream-edge

**Found by** an independent test of the real programs.

**Symptom.** A second inflow on a nearly level reach can close the river's outlet, with no warning.

**Cause**, by the tester's reading. The outlet is taken for that inflow's upstream end.

**Status.** Open.

**Test.** None yet.
