# large-shard-copy-delays-checkpoints

**Found by** an independent test of the real programs.

**Symptom.** While large shards are copied, a power cut loses over 60 s of progress.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A part was uploaded only after its lineage flush, which queues behind all values of a catch-up. So a checkpoint waited for the whole copy, at any link rate | The upload does not wait for the flush while its shard is repaired or moved |
| `ObjectUpload` paused up to 20 s for the parts, and again for the inputs and the manifest | An urgent upload, and one of inputs, pauses only in its first 10 s. A manifest and an object of up to 1 MiB never pause |
| The checkpoint shares its links with the repair | While a large shard is under-replicated, the interval is a quarter shorter, as during leaves |

With shards of 200 MiB on links of 40 Mbit/s, the last checkpoint of a small program got 170 s old. The first fix alone made that 61.6 s.

**Cost.** During a copy, a backup may receive a part's newest items twice.

**What failed.** With a pause of 5 s, `Drain.AStallAfterACrashDoesNotGrowWithTheBytesHeld` stalled for 8.25 s, against a limit of 3.

**What remains.** At 16 Mbit/s and less, the background queue of a link holds many seconds of data. A checkpoint needs several round trips through it, and
its cut waits for moving items in it: in one trace, the cut took 35 s and the upload 70 s. Putting checkpoints ahead of repairs was rejected, since
it prolongs the time in which one more crash loses a shard.

**Status.** Open.

**Tests.** `LossBound.HoldsWhileLargeShardsAreRepaired` fails without the first or the third fix. `LossBound.HoldsWhileLargeShardsAreRepairedOnVerySlowLinks`
is expected to fail. The shorter pause has no test.
