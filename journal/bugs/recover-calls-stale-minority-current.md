# After a partition, `neap recover` calls a stale minority current

**Found by** the independent test of the operator's tools at a238824. Two of five sites, with the leader, were recovered after the other three had confirmed writes.
The plan said that nothing was lost, and old values returned.

**Cause.** The plan counted the absent voters of the last logged view. The cut-off leader had logged the removal of one, which left two of four.

**Fix.** The voters of the newest committed view are counted too. Half of four or six absent voters also suffice: with the leader, they
remove a voter and then have a quorum.

**Test.** `StaleRecovery.MinorityWithTheLeaderIsUnverified`.
