# Range reads, and reads of named items

Figures are from eight one-worker sites on **one host** at a load of about 65 on 32 cores.

## Ranges

64 tasks that each read 8 bytes of 32 items of 4 MiB made every site fetch every item.

The permission stays that of the whole item, so coherence is unchanged; only the body is partial. The options:

- A sparse body with the transfer's 256 KiB chunks. The lineage log, audits and the worker ring would copy or hash its holes.
- **A slice as a body of its own**, aligned to the 32 KiB checksums, with a derived version. Retries, probes and the tree
  of holders then work as they are. The worker offsets the task's view, so modules need no change.

Many small reads would each pay a round trip, and could never be fused. So a shard adds up their costs, and fetches the whole
body at half of its size. The charges of 256 KiB a slice and 2 KiB a read are calculated for an office link, and not tuned.
A packed input has no slices. Only its first bytes say so, and so a range read of an input also fetches its first chunk.

In single runs, the sites' sockets sent 1,102 MB before and 164 MB after. The backups of the written items are 134 MB of each.

Not built: running a frame where its large inputs are.

## Named items

A declared read of a named item was only a prefetch, and the task asked again. The reason is that declared items arrive at
different times, so a task could see a new flag and then old data. Sealing does not remove that: a sealed item can be deleted
and stored again.

Now the daemon takes all declared named reads at one moment, as it submits the task. The worker uses each once, and none
after it has asked the daemon for any named item. That is linearizable, and needs no seal. Fused tasks validate their reads
at the commit, so they may read named items too, but get only sealed ones, since a call that polls would never see a change.

| A chain of 2,000 empty tasks, with the command's start, in ms | Private | Named |
|---|---|---|
| Before | 192, 172, 182 | 289, 218, 237 |
| After | 226, 400, 214 | 194, 211, 237 |

The noise is as large as the effect. Unit tests show that the request is gone.

A program that loaded and sealed a mesh failed on the next night. Writing the same bytes again now succeeds.
