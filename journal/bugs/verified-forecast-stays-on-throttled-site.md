# verified-forecast-stays-on-throttled-site

**Found by** the independent test of default verification at 005adbc.

**Symptom.** On three one-worker sites, the workers of the site with a forecast's first run got 10 ms of each 100 ms. The forecast,
which takes 10 to 13 s, was still in that run after 38 to 49 s, with no suspension and two idle sites. Release 0.4.0 does the same with
`--verify`, but now it applies to every forecast. With two working sites, one of which is nearly stopped, optional verification also
waits for the slow run. The results stay right.

**Cause.** Overdue tasks stay within a run's filter, so a run on one site is judged only by audits. These sampled tasks by count, and
a throttled site runs nine of ten short tasks at full speed, each of which reset the count of slow ones. An audit of a tile also waited
for a cheaper task to stand in for it. The nearly stopped site retried each stalled task itself, and only a success on another site
counted as waste.

**Fix.** Suspension is decided by *speed samples*, which are drawn by run time and sent with their own inputs. Nine of ten are then slow
on such a site. Other audits only raise the suspicion, and no longer clear it. A run on one site takes a sample each second or each 100
tasks. A failed run also counts as waste if its retry succeeds on the same site. The halves of the pool are now divided by workers, not
by sites.

**Rejected.** Offers outside the filter: a needless retry that wins makes the runs overlap, and one that only measures needs the other
site to know the microthread's run time.

**What failed.** With samples only 100 ms apart, equal sites of an overloaded host were suspended within two seconds: most of their task
time was preemption too, which an auditor's single run seldom shows. Samples after an outlier are now a second of task time apart. In fault
seed 287, a site with tasks of 40 s kept a run: it counted as part of a spanning stencil although its run had no other site, and six samples
took minutes. Three long ones now suffice, and one after a suspension. Its auditor also miscomputed, so a disputed sample now reports its
run time too.

**Result.** The tester's check took 14 and 15 s with the throttled site and 9 s without.

**Limit.** With two working sites, a slow one that fails no task still computes a whole run: see [N28](n28-verified-run-on-slow-site.md).

**Cost.** Up to 16 MiB for each sample, and about 1% more audit time for a run on one site.

**Tests.** `VerifiedProgram.LeavesAThrottledSite`, `FinishesWithoutASecondSiteThatStallsEachFirstRunIfVerificationIsOptional` and
`VerifiedRun.GetsAboutHalfOfTheWorkers`.
