# End-to-end checksums, and repair by rollback

## Problem

One flipped bit of tile memory put a depth of 64.0 m instead of 1.5 m into a forecast. A damaged spill file made `neap get`
return wrong values, which were then replicated. A stale pointer changed a committed item. All ended with exit code 0.

## The hash

One core of a loaded EPYC host, CPU time, best of three, in chunks of 16 KiB.

| Function | 16 B | 10 MB, in cache | 1 GB |
|---|---|---|---|
| XXH3, Debian's dispatching build | 5.8 ns | 38 GB/s | 22 GB/s |
| XXH3, inlined for AVX-512 | 2.4 ns | 44 | 20 |
| XXH3, inlined for AVX2 | 3.0 ns | 41 | 24 |
| ISA-L CRC-64, with AVX-512 | 5.8 ns | 44 | 23 |
| ISA-L CRC-64, its function for CPUs without AVX-512 | 5.1 ns | 12 | 12 |
| ISA-L CRC-32C, with AVX-512 | 5.7 ns | 39 | 23 |

The CRC is 16% faster here, but its other function has a third of the speed, and many desktops lack AVX-512. XXH3 was already
a dependency, so it stays. Debian's plain `XXH3_64bits` reaches only 4.7 GB/s, so `hash_bytes`, which checks disk records, now
dispatches too.

Chunks have 32 KiB, by arithmetic and not by trial. With 16 KiB, each task that reads a range of a 64 MiB item would copy 32 KiB
of checksums through the ring. With 64 KiB, a small range read or delta would hash for 1.6 us.

## Where the checksums live

In `Buffer`. Fields next to each value would have changed a dozen record types, and missed the next new one. An attachment's
checksums are written by the transport, so nested messages do not repeat them and a lineage reference carries none. The top
bit of a size marks the new encodings, so format 1 decodes with the same code. The price is 56 instead of 32 bytes for a
`Buffer`, and 8 bytes for each small value and each nested header of a message.

A slice, join or merge of damaged bytes gets wrong checksums instead of returning an error. So the coherence protocol has no
new error paths: the next batch, task or reply finds the damage.

## Before the task, or after it

The plan was to verify inputs before the task. But with ten tiles on seven workers, a tile is being read for most of its life,
and a check before the task misses all damage in that time. A check after it covers the whole life, for the same single pass.
Both would add up to 1.8% of the workers' time. So large inputs are verified after the run, and three cases needed care:

- An access request could fail the program, so the inputs are verified before a task's first request too.
- A crash leaves no worker to verify, so the site checks the inputs of every failed task.
- An endless loop never reaches the check, so the site checks the inputs of long tasks, at doubling intervals.

Small inputs are verified first, since a damaged loop count in an argument is the likeliest cause of such a loop.

**The remaining window** is the part of an output that the kernel has written, until the task ends and hashes it. Only hashing
each chunk as it is finished can close that.

## Repair

| Option | Why not |
|---|---|
| Fetch the chunk and patch it in place | Each user of a value needs a path that waits. Small values and derived tiles have no chunk on the backup |
| Exit, and let the failover repair it | One bit stops all the site's shards, and one bit on each replica loses data that has good copies |
| Always hand the shard to the backup | The work moves twice, and the backup may be damaged elsewhere |
| Mark single values as lost | An attachment can be the header of a nested message, which the receiver would decode |

Chosen: the primary repairs its records and fails over to itself. Lineage, refetching of copies and redelivery of messages
already existed for failovers. A durable record comes from the local disk, which therefore refuses damaged values. Without a
good copy, a recomputable shard is lost in the ordinary way.

A rollback would repeat a stale write for ever, so the shard lends no output blocks for ten minutes afterwards. Revoking write
access for each task costs as much as a copy (output-blocks.md).

## Cost

Samples in the hash library, as a share of the workers' samples, from `perf record` on one loaded host. One run each.

| Check | `bench night --sites 6 --tasks 8000 --data-mib 560 --max-crashes 0` | One member of 2,400 x 2,400 cells under uniform rain, 3 sites |
|---|---|---|
| Worker: verifying inputs | 1.6%, with the next row | 1.8% |
| Worker: hashing outputs, which lineage did before too | | 1.4% |
| Site: all hashing | 0.34% | 0.4% |
| Of that: received messages, batches, sent segments | | 0.04%, 0.04%, 0.03% |
| Of that: small values and headers | | 0.04% |
| Of that: callers that the profile did not resolve | | 0.2% |

Scrubbing at 4 MB/s is 0.02% of a core by the first table. So large tiles exceed the budget of 3% until hashing is fused with
the kernel's passes. Fused Fibonacci calls took 14 to 28% more CPU time than the release in three pairs of runs. That includes
the restoring of globals, which arrived at the same time. They hash almost nothing, so the larger `Buffer` is the suspect for
the rest.

## Results

Random bits of tile memory were flipped during a forecast of 2,400 x 2,400 cells on three sites of one host.

| Build | Flips in a run | Runs with wrong rasters |
|---|---|---|
| The release | 6 | 3 of 3, and a fourth run had not ended after a minute |
| With checksums | 3 to 6 | 0 of 6 |
| With checksums, in replicas and messages too | 12 | 0 of 4 |

A run of 4.4 to 5.2 s took 5.7 to 10.5 s with two or three rollbacks. 2,000 simulated seeds had 1,635 corruption faults, 611
rollbacks, 907 repaired and 222 irreparable records, and no failure.

`EachDeltaCountsOnceWhenAnySiteOfTheTreeIsKilled` demands that a request is redirected. Its 24 runs did that six times by chance,
and no longer once message sizes and timing had changed. It now also has 24 runs with a single item, which do it 322 times.
