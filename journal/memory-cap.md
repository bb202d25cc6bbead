# The memory cap

Nothing bounded a site's memory, and a drain concentrates all data on the sites that stay.

## Spilling below Buffer

Dropping copies and moving items would leave backups, record maps and outboxes uncovered, so spilling came first. All of
them hold Buffers, so new buffers come from a mapped file under pressure. `fallocate` turns a full disk into an error
instead of SIGBUS. Workers receive spilled buffers through their ring, as they do heap buffers.

The first settings (spill at 50% of the cap, evict at 70%, sample every 10 ms) held 768 MiB of 1 MiB items on each of two
sites under a cap of 128 MiB, but peaked at 143 MiB with 64 KiB items. The probable cause is that reads map pages
between two samples. The settings are now 35%, 50% and 3 ms. The cost in speed has not been measured.

`--memory 1.5G` was dropped: CLI11 formats the converted number with six digits, which gave 1,610,610,000 bytes.

## Backpressure

The throttle belongs to an attempt and a channel, since a bound on the whole outbox would let one unavailable receiver
stop unrelated programs. In the simulator, a chain of 512 tasks that emits 64 MiB over 50 Mbit/s commits all tasks within
2 s without the throttle, and fewer than 200 with a bound of 1 MiB.

A channel that is consumed can still fill its receiver with frames. A hard bound on frames could deadlock, since the
frames may wait for the producer, so a consumer sends timed pauses instead, and only while it has something to run.
Peak frames on one of three simulated sites, for a chain of 1,000 producers that feeds 8,000 consumers:

| Consumers | No limit | Limit of 100 |
|---|---|---|
| Spawned | 3,757 | 108 |
| Keyed on one anchor | 6,975 | 143 |

## What grows with the task count

Peak resident MiB of three daemons, one run each, with 64-byte items:

| Load | Peaks |
|---|---|
| Idle | 14, 14, 14 |
| Pipeline of 300,000 single items | 15, 14, 15 |
| The same with 3 million, stopped after 12 s | 16, 15, 16 |
| Pipeline of 300,000 collection elements | 149, 40, 302 |

Freed elements kept their depth marks and directory entries; see element-reclamation.md.

`neap bench fork-join --task-ms 0 --sites 6`, one run each on a loaded machine. Peak resident MiB of a daemon and its worker:

| Tasks | Minimum | Median | Maximum |
|---|---|---|---|
| 8 million | 28.3 | 30.1 | 31.0 |
| 80 million | 33.6 | 35.0 | 37.5 |

The cause of the further 5 MiB was not found. In the simulator, the records and entries of a pipeline peak at 603 with
2,000 tasks and 604 with 20,000.

## Memory pressure

Copies are evicted by a second-chance scan that the arrival of a copy triggers, so an idle site does not poll. With only
the "full" fault and scans 500 ms apart, 1,000 fault seeds never evicted a copy. With pressure in a fifth of the
scenarios and no minimum interval, 65 do. The cost in speed of not stealing anchors has not been measured.

## Peaks above the cap

Two tests with a cap of 128 MiB failed at random on a loaded machine. Polling `RssAnon`, `RssFile` and `RssShmem`, and
heaptrack, showed three causes.

- Reads of spilled buffers were noticed only by the sampling thread, which the kernel can delay: up to 48 MiB were mapped
  between samples. Sends, to a peer, the disk or a worker, now count towards a sample, as allocations do.
- A worker's ring copied the spilled inputs of all queued tasks into a heap queue, which reached 24 MB. It now keeps
  references to them.
- Erasing a replica mapped a page, and the kernel's fault-around, for each of its records in LMDB, but counted as one
  mutation. Pages could be unmapped only between transactions. `madvise` on the map works within one, and also replaces
  the restarts of long scans.

| Peak of a site | Before, 16 runs | After, 8 runs |
|---|---|---|
| A drain of 12,288 items of 64 KiB | 107 to 140 MiB | 82 to 91 MiB |
| A restart with 576 MiB of named items | 67 to 182 MiB | 91 to 93 MiB |
