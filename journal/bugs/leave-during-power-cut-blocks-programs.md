# Programs waited for a desktop that had left during a power cut

**Found by** the independent test of the changes to leaves after caf1e16. 59b9ce6 caused it, and no release has it.

**Symptom.** The servers crashed, a desktop left, and the servers returned. Programs that were rolling back waited for its shard, in 3 of 6 runs.

**Cause.** The leaver was recorded as offline, and `is_shard_suspect` gave an offline replica no timeout.

**Fix.** a13748d undoes [the late recording of leaves](known-n20-n21-waits.md). Such a shard now [has a timeout](offline-replica-blocks-rollback.md) too.

**Test.** `LeaveAndPowerCut.ProgramFinishesIfTheServersFailFirst` fails in all 6 seeds on 03b4256 with the late recording. The finder's check passes again.
