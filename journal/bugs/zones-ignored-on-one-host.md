# Sites that share one host are not separated by zone

**Found by** the independent test of replication at 7f9a980. With the zones a, a, b, b, the loss of zone a lost 10 durable shards.

**Cause.** One failed search for another host skipped all later shards of that host, also those that could leave their zone. A failed search
for an overloaded backup did the same.

**Fix.** A failed search is remembered for exactly the host and zone that the replicas share, and not for an overloaded backup.

**Test.** `ShardPlacement.SitesOfOneHostAreSeparatedByZone`.
