# The memory cap

Nothing bounded a site's memory, and a drain concentrates all data on the sites that stay.

## Spilling below Buffer

Dropping copies and moving items would leave backups, record maps and outboxes uncovered, so neither was built. All of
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

## What grows with the task count

Peak resident MiB of three daemons, one run each, with 64-byte items:

| Load | Peaks |
|---|---|
| Idle | 14, 14, 14 |
| Pipeline of 300,000 single items | 15, 14, 15 |
| The same with 3 million, stopped after 12 s | 16, 15, 16 |
| Pipeline of 300,000 collection elements | 149, 40, 302 |

Freed elements keep their depth marks and directory entries. This is not solved.
