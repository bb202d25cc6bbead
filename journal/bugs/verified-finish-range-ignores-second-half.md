# verified-finish-range-ignores-second-half

**Found by** an independent test of the status at caf1e16.

**Symptom.** On sites with six workers and one, a forecast's latest finish was 43 s, and it ended after 73 s.

**Cause.** The remaining work of both runs was divided by the cores of the current run.

**Fix.** The latest finish assumes that the last run gets the smaller half of the pool, and the earliest that it gets the larger.

**Limit.** The expected finish within that range still uses the current cores.

**Test.** `ProgramOutlookTest.RangeOfAVerifiedProgramAllowsForTheCoresOfItsSecondRun`.
It fails without `widen_verified_range`: the latest finish is 552 s before the end.
