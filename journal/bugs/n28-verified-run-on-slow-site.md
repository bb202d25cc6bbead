# N28: a verified run is confined to a slow site

**Found by** fault seed 628 before release 0.2.0: of three sites, one computed wrongly and one was slow.

**Symptom.** The program was unfinished at the timeout. From then on, the simulation healed broken workers whenever fewer than two
other correct sites remained.

**Cause.** A run's filter was fixed, so it could leave a slow site only by starting again.

**Fix.** When the slow site is suspended, the run continues on other sites with a
[new filter](verify-crash-discards-checkpoint.md). The simulation now heals broken workers only if the pool has no others. Seed
712 needs that: without any such rule, two unverified programs did not finish on the stalled site of a pool of two.

A site that is slow only in some tasks needed [a further fix](verified-forecast-stays-on-throttled-site.md).

**What cannot change.** If only two sites compute correctly, two disjoint runs that agree include a whole run on each, so one has
the slow site's speed. Moving its tasks to the other site would turn a late answer into none.

**Test.** `VerifiedProgram.KeepsItsRunIfItsOnlySiteIsSlow`, and the fault seeds with the narrower rule.

**Found by the narrower rule.** In seed 415 at b5eece3, one of three sites was quarantined and another killed every worker. That site
was suspended ever longer, and the verified program waited for it. Its runs now go on without a suspended site after the usual wait,
so it reaches its limit of runs and fails with the cause. Test: `VerifiedProgram.FailsIfTheWorkersOfItsSecondSiteStayBroken`.
Seed 2138 then showed that these waits add up, so a program no longer waits for a site that is suspended for longer than the wait.
