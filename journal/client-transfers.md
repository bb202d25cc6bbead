# Client latency and large puts

## Problem

A `put` of 64 MiB used 30% of the link, because the gateway, the primary, the backup and the disk each took the whole value
in turn. A small `get` took three round trips, which leaves one for all queueing under a target of four.

## Large values

| Option | Verdict |
|---|---|
| Send the whole value straight to the primary | Not built: two links and the disk in sequence give 40% |
| Stream it to the backup's memory, then commit | Not built: LMDB takes 317 ms for 64 MiB, and the target leaves 134 ms. Small writes would still wait behind it |
| Chunks under reserved names, as above 64 MiB | Programs cannot read such a value |
| **Parts as records, which stand in for the body record** | Kept |

Joining the parts at a promotion would cost 0.8 s for each GiB held, in page faults, and double the memory. So every replica
copies the parts into one allocation as they arrive. Parts are only an optimization: if they expire, the write is refused
and the client sends the value whole. The window of parts starts at six: with 64 at once, half of a 32 MB value went through a
gateway that was also the backup, and took 436 ms instead of under 340. The extra round trips cancel the gain at about 1 MiB.

## Direct routes

Answers name the primary, and the client calls it from then on. That also doubles the rate of output, whose 8 MiB pages the
gateway stored and forwarded. Inputs keep going through the gateway, since they overlap each other, and 60 submitting
processes would each make up to 32 handshakes.

## Measurements

`neap bench items --sites 5 --duration 1.5 --link-mbit 1000 --link-rtt-ms 2`, three alternating runs on one host of 32 cores
with 26 to 41 runnable threads. "After" includes the other commits of the same hour.

| | Target | Before | After |
|---|---|---|---|
| `put` of 64 MiB, Mbit/s | 800 | 265 to 272 | 766 to 931 |
| `put` of 8 MiB | | 246 to 258 | 542 to 672 |
| `get` of 64 MiB | 800 | 788 to 863 | 864 to 889 |
| Median of a small `get`, ms | | 7.0 to 7.9 | 5.1 to 5.3 |
| p99 of a small `get` | 8 | 18 to 20 | 16 to 20 |
| The same with the data directories in memory | | 14 to 23 | 13 to 14 |

Three later runs of the default duration, at a load average of 14, gave a p99 of 8.5 to 9.9 ms for `get` and 11.8 to 13.2 ms
for `put`, and 966 to 969 Mbit/s for a `put` of 64 MiB. The latency target is still missed. Much of the tail follows the
host's load. A read also waits for the fsync of every earlier write to its shard; answering it from the last saved value
would remove that, and is untried.

One run each of a program that echoes its inputs, on the same cluster:

| Mbit/s | Before | After |
|---|---|---|
| Submission of 1,000 inputs of 250 KB | 772 | 780 |
| Submission of 4 inputs of 64 MB, produced on demand | 315 | 673 |
| 128 MB of output | 445 | 787 |

## The tail of small calls

A client learned one shard's primary from each forwarded answer. Eight clients thus made about 200 forwarded calls among 7,500,
each with a third round trip, which is enough to set the p99. An answer now names all shards of that primary.

| p99 in ms, alternating runs on a shared host | Before | After |
|---|---|---|
| `get` | 14.1, 9.7, 9.5 | 15.8, 8.5, 7.1 |
| `put` | 19.7, 14.9, 14.0 | 22.4, 11.2, 9.7 |

The first pair ran with 26 to 29 runnable threads, and the others with 15 to 17. Three more runs of the new code gave 15.3, 7.3 and
6.0 ms for `get`, and 23.9, 9.8 and 8.5 ms for `put`, with 36, 17 and 3 runnable threads.

Reads that pass unsaved writes were not built. With Zipf keys, an estimated half of the overlaps are on the same key, and must wait.
