# report-plot-contradicts-warnings

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** With a long output interval, the report's plot and times contradict its warnings.

**Cause**, by the tester's reading. Samples are shown as exact.

**Status.** Open.

**Test.** None yet.
