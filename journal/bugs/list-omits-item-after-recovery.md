# list-omits-item-after-recovery

**Found by** the independent test of histories at 7f9a980.

**Symptom.** After a recovery, `neap list` omitted items that a task had created during the outage.

**Cause.** `Replica::reset_copy` erased the channel with the `NameRegistration`. It also dropped `ChunkDeletion` and `ProgramEnd`.

**Fix.** The reset marker keeps the small unacknowledged messages, and the shard sends those three kinds again, since they may arrive twice.

**Test.** The tester's check passes on real processes. `ListingAfterALoss.HasTheItemsThatATaskCreatedDuringTheOutage` compares `list` with `get` after
such a recovery. Its first version passed without the fix. The present one fails with both this fix and the later
[wait for the name](list-omits-created-name.md) removed.
