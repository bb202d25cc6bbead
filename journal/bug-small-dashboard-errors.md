# small-dashboard-errors

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** Seven small display errors, such as two rows for one run, or 0 running programs in an outage.

**Cause**, by the tester's reading. Not examined.

**Status.** Open.

**Test.** None yet.
