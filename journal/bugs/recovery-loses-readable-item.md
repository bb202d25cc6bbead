# A recovery lost an item that clients could still read

**Found by** an independent test before 03b4256, as a lead with no script. A simulation showed the same.

**Symptom.** Both replicas of the work shard that owned an item were destroyed. `get` returned the item until the recovery, and "was lost" afterwards. The plan had announced
the loss of that shard's items.

**Cause.** The item's catalog shard had a read copy, and the reset dropped all read copies.

**Fix.** The catalog shard restores the item from that copy if no owner remains. The copy is current, since every write awaits its release.

**Limit.** A copy of over 4 KiB is only a cache in the primary's memory, and a reset starts from the replicated records. Such an item is still reported as lost.

**Tests.** `LostPair.RecoveryKeepsAnItemThatIsStillReadable` fails without the fix. `RecoveryReportsAnItemWithoutAReadCopyAsLost` checks that no old value returns.
