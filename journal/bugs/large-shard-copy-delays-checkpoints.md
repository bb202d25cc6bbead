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

**On slower links.** At 16 Mbit/s and less, the background queue of a link held many seconds of data, and a checkpoint needs several round trips
through it. The [transfer scheduler](../transfer-scheduler.md) replaced the pauses. It keeps that queue short and gives checkpoints one message a second,
which left ages of 60 and 94 s at 8 Mbit/s. Roots, manifests and other blocks of up to 32 KiB now travel with the tokens.

| Link, **simulated**, five seeds | Greatest age |
|---|---|
| 16 Mbit/s | 35 to 40 s |
| 8 Mbit/s | 42 to 49 s |
| 4 Mbit/s | 79 to 98 s |

**Status.** Fixed down to 8 Mbit/s. Below that, one body of 1 MiB occupies a shared link for seconds, and bodies are not split.

**Tests.** `LossBound.HoldsWhileLargeShardsAreRepaired` and `LossBound.HoldsWhileLargeShardsAreRepairedOnVerySlowLinks`.
