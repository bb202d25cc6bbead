# waiting-forecasts-use-half-the-pool

**Found by** an independent test of the status at caf1e16.

**Symptom.** Eight forecasts were submitted before eight desktops joined, one a second. Only four or five desktops ever worked.

**Cause.** With one working site, every first run took the half of the site ids that held it. A run later kept the half in which it had
used more sites, and got a new filter only for over twice the sites.

**Fix.** A run on a single site admits no other until it can move to its preferred half. It moves there unless that leaves its second run
under half of the workers that staying would. The boundary follows the pool whenever a half is off by an eighth. The tester's check now
has 8.0 of 8 cores busy.

**What failed.** Judging by the reported task sites alone cost a third run when desktops left just after the start, since reports lag.
Every site of the filter now counts as used, unless it has just joined.

**Cost.** Sites that the first run has left are lost to the second. In the simulation of eight joins, two programs took 105 to 161 s in 22
of 24 cases and about 245 s in two, against about 100 s with fixed halves.

**Test.** `VerifiedRun.FillsThePoolWithAnotherIfSitesJoinOneByOne`.
