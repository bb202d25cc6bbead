# large-shard-copy-delays-checkpoints

**Found by** an independent test of the real programs.

**Symptom.** While large shards are copied, a power cut loses over 60 s of progress.

**Cause**, by the tester's reading. `ObjectUpload` pauses up to 20 s for each object.

**Status.** Open.

**Test.** None yet.
