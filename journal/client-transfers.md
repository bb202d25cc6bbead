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

