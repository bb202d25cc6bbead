# A rollback or a write waited for an offline site

**Found by** following the lead of [an undone change](leave-during-power-cut-blocks-programs.md) at 03b4256.

**Symptom.** One replica of a recomputable shard saved its state and exited as an offline member, and the other crashed. Until the offline site returned, a
program that was rolling back never resumed, and a put of an item that the shard had read timed out.

**Cause.** Both timeouts applied only to shards whose replicas had all failed.

**Fix.** They also apply if one has failed and the other is offline (`can_abandon_shard`). A program that is not rolling back still awaits the saved state, and
so does everything if both replicas are offline.

**Cost.** The shard's other programs then roll back too, as after two crashes.

**Tests.** `LeaveAndPowerCut.ProgramFinishesIfTheLeaverIsListedAsOffline` and `BlockedWrite.EndsTheWaitForAnOfflineReplicaWhosePartnerHasCrashed` fail without the fix.
