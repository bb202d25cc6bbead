# A recovery lost named items whose shards all remained

**Found by** a reading of the code at 7f9a980. The deltas were a lead of the independent test of the operator's tools.

**Symptom.** A recovery that lost any shard also lost each named item that was moving between two remaining shards, or that had deltas in a
second shard. It kept the chunks of a large item whose manifest it had lost.

**Cause.** The reset erased all channels, with each `OwnershipTransfer` and `PermissionRelease` in them, and marked an item with remote
deltas as lost. Only a manifest's shard could delete chunks.

**Fix.** The reset keeps the unacknowledged packets and the counts of each channel. Work shards send the values and deltas in them, and
those that they hold, to the item's catalog shard. Its `FragmentTable` uses a packet only if the receiver's count shows that it was never
delivered: otherwise the item may have moved on to a lost shard, and changed there. It merges deltas only if every holder remains. Counts that
contradict each other, as after a stale copy, or that are from different resets, leave the item lost.

In a recovered cluster, each shard with chunks periodically passes their upload ids through all catalog shards, and deletes those that none
knows. A list of live uploads from the moment of the reset would not do, since shards reset at different moments.

**Limit.** A second recovery that interrupts the first one's salvage reports these items as lost.

**Cost.** New records and messages in disk format and wire protocol 6.

**Tests.** `FragmentTableTest`, `LostCatalogShard.LeavesNoChunkOfItsLargeItems`, and `Salvage.KeepsEachItemWhoseShardsRemain`, of whose 96 seeds 12
fail without the assembly. Its first version passed without the fix: the voters kept their quorum, so the channels drained before the reset.
