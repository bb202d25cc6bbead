# Commands and programs other than the night

## Problem

The runtime had been tuned on stencils, trees and hot items. This entry times everything else, untuned, and fixes the
worst gaps.

## Commands

Eight one-worker sites on a loaded host, loopback links, three runs. The times include the start of the `neap` process.

| Command | Seconds |
|---|---|
| `cluster up --sites 8`, `cluster down` (one run each) | 0.12, 0.15 |
| `status`, `programs`, `put` or `get` of 100 B | 0.02 to 0.03 |
| `put` of 64 MiB | 0.61 to 0.74 |
| `get` of 64 MiB | 0.26 to 0.43 |
| `submit` | 0.03 to 0.04 |
| `run` of a trivial program | 0.04 to 0.07 |
| The same with an input of 64 MiB | 0.46 to 0.85 |
| The same with `--local` | 0.03 |
| Building three example modules in parallel (one run) | 3.8, and 23 of CPU time |

## Three programs

Eight one-worker sites with `--link-mbit 1000 --link-rtt-ms 2` on an otherwise idle host. The commits alternated three
times, with three runs each time. "One worker" is one run of `--local --workers 1` on a loaded host.

| Example and arguments | One worker, s | Before: median (range), s | After |
|---|---|---|---|
| `wavefront 48 1000` | 5.3 | 1.17 (1.12 to 1.31) | 1.13 (1.02 to 1.53) |
| `shuffle 64 1000000` | 7.2 | 3.99 (2.74 to 4.25) | 1.98 (1.56 to 2.21) |
| `pipeline 256 500000 8 32` | 3.2 | 1.44 (0.97 to 1.73) | 1.15 (1.05 to 1.31) |

"After" includes all changes below. The worst gap was `free`. It is a write, so a reducer that had read a bucket then
fetched its ownership, body included, through both shards' backups, only to discard it. The free now goes to the owner
as a frame of kind `kFree`, which applies the depth rule there. Durable programs still fetch the item, because an
invalid free must not follow a committed write of a named item. So does the free of a collection element, which can be
written again.

## Joins that did not spread

Joins ran before spawned frames, and thieves took spawned frames first. So 300 writers that started as joins stayed on
one site, and each of their changes was stolen. Simulated on 16 sites (`Contention.WritersThatStartAsJoinsSpreadOverTheSites`):

| Change | Changes a second | Messages each |
|---|---|---|
| None | 9,660 | 3.04 |
| A thief takes from the queue with the oldest frame (kept) | 23,721 | 0.81 |
| Also: it always prefers a backlog of joins, and takes half | 31,242 | 0.53 |
| Instead: behind a backlog of joins, newer spawned frames run first (kept) | 61,902 | 0.07 |

Wrong guess: that the thief's choice was the cause. The victim had turned all joins into spawned frames before most
thieves arrived.

## Many workers on tiny tasks

One slow sample raised a microthread's estimate by half of the difference, which woke all workers. Now only a sample
over 1 ms does that, and a further worker wakes only if the site can feed it. Each change alone cut the system time of
`fibonacci 26` on 32 workers from about 1.2 s to 0.5 s, and both to 0.4 s.

| `neap run --local --workers N fibonacci.so -- 27`, idle host | Before, s | After, s |
|---|---|---|
| 1 worker | 1.60 to 1.73 | 1.62 to 1.77 |
| 32 workers | 2.22 to 3.27 | 1.74 to 1.87 |

The site's one thread is the limit in both rows. Tasks that are recalled from behind a long one now return to the ready
queue, where thieves can take them; that gain is not measured.

## Not adopted

Preloading jemalloc raised `fork-join --sites 16 --task-ms 0 --tasks 6000000` from 2.94 to 3.25 million tasks a second to
3.15 to 3.48, and did nothing for the stencil. The memory cap returns heap pages with `malloc_trim`, which does not reach
jemalloc, so it stays out.

## Client latency and large items

`neap bench items --sites 5 --link-mbit 1000 --link-rtt-ms 2`, three alternating runs on an idle host. "After" includes
the other commits of the same half hour.

| | Target | Before | After |
|---|---|---|---|
| `get` of 64 MiB, Mbit/s | 800 | 468 to 475 | 855 to 880 |
| `get` of 8 MiB | | 475 to 476 | 744 to 753 |
| `get` of 1 MiB | | 369 to 372 | 290 to 296 |
| `put` of 64 MiB | 800 | 280 to 308 | 305 to 307 |
| p99 of a small `get`, ms | 8 | 9.5 to 9.9 | 10.5 to 11.7 |
| p99 of a small `put`, ms | 8 and an fsync | 11.0 to 14.6 | 12.8 to 13.5 |

A site forwards only whole values, so a `get` over two hops had half of the link. The client now requests ranges of
512 KiB in a window, and checks that their versions are equal. That costs one more round trip, which shows at 1 MiB.
A `put` still makes three hops in sequence. The p99 of a small `get` became worse; the larger batches of
[stencil-cost.md](stencil-cost.md) are the likely cause, but that was not isolated.

## The shuffle became slower again

Nine alternating runs of each program on an idle host, with the arguments above: median (range) in seconds.

| | `d79131b` | `243af33` |
|---|---|---|
| `wavefront` | 1.15 (1.02 to 1.29) | 1.15 (1.02 to 1.35) |
| `shuffle` | 1.40 (1.27 to 2.20) | 2.38 (2.26 to 2.61) |
| `pipeline` | 1.22 (1.04 to 1.33) | 1.25 (1.07 to 1.59) |

Bisection found the balancing of leaves by their end times, which treated mappers and reducers as free to move. A task that writes
or frees items is no longer a leaf. The best of three shuffles then took 1.30, 1.34 and 1.47 s on three clusters.
