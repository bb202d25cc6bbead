# N29: graceful leaves restart a verified run

**Found by** the large chaos run of 0.2.0.

**Symptom.** A `--verify` run started again if all sites of its half of the pool left.

**Cause and fix.** As in [verify-crash-discards-checkpoint](verify-crash-discards-checkpoint.md): the run now continues with a
new filter. It also gets one if that has over twice the sites, so a run that began in a small pool uses its share of a join storm.

One case still costs time. If only sites of the completed first run remain, every further run shares a site with it, so it cannot
be one of two disjoint runs. The second run then continues, and a third verifies it. To keep that out of the morning's drain, a
first run never takes all always-on sites that have workers.

**Test.** `VerifiedProgram.KeepsItsFirstRunIfAllItsSitesLeave`, `KeepsItsSecondRunIfOnlyTheSitesOfTheFirstRemain` and
`UsesSitesThatJoinASingleOne`; `Verification.NeedsNoThirdRunAfterAllDesktopsHaveLeft`.
