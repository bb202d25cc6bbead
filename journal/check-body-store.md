# An independent check of the body store, data sets and stalled disks

The checker wrote none of this code. It listed what `promises.md`, `memory.md`, `data-sets.md`, `membership.md` and `recovery.md` promise, read the code
behind each promise, and then tried to confirm each suspicion. All figures are from single runs of real processes on one busy host, unless they say simulated.

## What broke

Reading found the first five. The sixth appeared when the fix of the fifth was checked.

| Promise | Trigger | Result | After the fix |
|---|---|---|---|
| The cache yields to other files | A disk of 400 MB, 40 runs with new inputs, then puts of 1 MiB | The site exited at put 204 with 239 MB in `bodies/`, and did not rejoin. The cache shrank only when its own write failed. | All 250 puts succeed |
| `--memory` caps a site | `--memory 128M`, three files of 60 MiB | A peak of 167 MiB, and 82 MiB with `--cache-size 0`. The writer copied each body to memory that cannot spill. | 106 MiB |
| A lost item is not listed | `neap recover` loses 9 catalog shards | Three data sets were listed, and could not be read | None is listed |
| `neap get` writes all files or none | SIGINT or SIGTERM | A hidden directory stayed, so the retry was refused | The retry after SIGTERM succeeds |
| A stall of all disks moves nothing | Each sync takes 6.5 s on all five sites | The leader stepped down, and the pool had no quorum 40 s later. 0.7.0 kept it. | The quorum stays |
| The same | The same | 21 views, a suspect site, and reads of up to 25 s. 0.7.0 had no new view, and reads under 1 s. The leader accepted its own sync of 6.5 s as proof that its disk works. | The leader now discards a sync of over 4 s. `MovesNothingIfAllDisksAreAsSlow` failed in 8 of 8 simulated cases without that. It has not been repeated on real processes. |

A data set's upload that has expired can still get pins in a shard where it had none, and they leak if its client then dies. Every shard now keeps a tombstone of the upload, and `DataSetInterleaving` has that case.

## What held

| Check | Result |
|---|---|
| `DataSetInterleaving`, simulated: a put, a get, and a submission of a stored data set or of a directory. Before each request in turn comes a delete, a replacement, a crash, a leave, a power cut, a lost pair with a recovery, an expiry or the client's death. | No mixture, no missing file and no leaked pin. A program whose uploads were skipped outlives both replicas of a body. |
| Two runs of 100 s on five sites, with a writer, a reader, and plain, durable and verified programs. The faults were kills, leaves, pauses, stalled disks with and without a second kill, removed caches, and cache files that had each other's contents. | 92 versions, 165 gets and 326 programs: none was stale, mixed or failed |
| A lost pair and `neap recover`, with eight waiting programs | The four with a directory gave the right output. The four with a stored data set failed with the documented message. |
| A data set of 100,000 files | The put, the get and a program that reads every file are correct |
| One or two of five sites with syncs of 6.5 s | No request failed, and the last write of each item was read back. The sites withdraw and return all the time: 137 and 214 views in 90 s. |
| 27 reproductions of earlier bugs in clients, replication, recovery, stalled disks, full disks and damaged memory | 25 pass. Two stop in their setup, as they do with 0.7.0. |

By reading only: every change of a value clears its digest, a path cannot leave the output directory, the ranks of downloads break cycles between programs,
and an asynchronous repair cannot outlive its replica.

## Not tried

- Bit flips in a cached body or a digest in the memory of a real site, beyond the existing reproductions.
- The new assignment of backups beyond reading and two checks of zones.
- Data sets through Python, separate machines, a disk quota, or a stall that lasts until the site is removed.
- The earlier reproductions that need large loads, and those of the programming model.
