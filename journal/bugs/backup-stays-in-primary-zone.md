# Backups stay in their primary's zone although a balanced placement exists

**Found by** the independent test of replication at 7f9a980. With the zones b, c, a, a, the loss of zone a lost 8 durable shards.

**Cause.** The planner only moved single backups to sites with room. The sites of b and c were full of each other's backups.

**Fix.** If no site has room, a shard exchanges its backup with another shard that loses no separation by it.

**Test.** `ShardPlacement.UnequalZonesAreSeparatedInEveryJoinOrder`.
