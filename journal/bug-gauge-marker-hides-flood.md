# gauge-marker-hides-flood

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A gauge's marker hides the flood under it.

**Cause**, by the tester's reading. The marker is opaque.

**Status.** Open.

**Test.** None yet.
