# large-shard-copy-delays-checkpoints

**Found by** an independent test of the real programs.

**Symptom.** While large shards are copied, a power cut loses over 60 s of progress.

**Cause.** `ObjectUpload` paused up to 20 s for the parts, and again for the inputs and the manifest, also in an urgent round. A repair also
outranks checkpoint blocks on a link.

**Partial fix.** An urgent upload, and one of inputs, pauses only in its first 10 s. A manifest and an object of up to 1 MiB never pause.

**What failed.** With 5 s, `Drain.AStallAfterACrashDoesNotGrowWithTheBytesHeld` stalled for 8.25 s, against a limit of 3. A directed scenario
(a catalog shard of 60 MiB repaired over one link of 8 Mbit/s) never reached the pause, so the shorter pause has no test. Its checkpoint was still
64.7 s old when the next one committed, probably because the repair took the link.

**Status.** Open.

**Test.** None yet.
