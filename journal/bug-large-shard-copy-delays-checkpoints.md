# large-shard-copy-delays-checkpoints

**Found by** an independent test of the real programs.

**Symptom.** While large shards were copied, a power cut lost over 60 s of progress.

**Cause.** `ObjectUpload` paused up to 20 s for the parts, and again for the manifest, also in an urgent round.

**Fix.** An urgent upload, and one of inputs, pauses only in its first 5 s. A manifest and an object of up to 1 MiB never pause. So the pause ends at
three quarters of the loss bound. The cost is that a repair shares its link from then on.

**Test.** `LargeShardCopy.KeepsTheLossBound`.
