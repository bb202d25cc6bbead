# Status reports no risk while one death would stop the cluster

**Found by** the independent test of replication at 7f9a980, with three sites and one broken link or one stalled disk.

**Cause.** Any site that reported counted as healthy.

**Fix.** A report lists the site's relayed peers, and says whether its disk queue has stood still for 10 s. All shards are under-replicated
if some death would leave no voter connected to a majority. A stalled site counts as absent, its durable shards as unavailable, and it is awaited.
Its shards still do not fail over.

**Tests.** `ClusterStatusTest.OnlyRelayBetweenTwoVotersPutsAllShardsAtRisk`, `StalledDiskMakesItsDurableShardsUnavailable` and
`test_resume_ends_a_leave_that_waits_for_a_stalled_disk`.
