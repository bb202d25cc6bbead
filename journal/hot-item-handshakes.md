# Hot items on separate machines: handshakes, stragglers and one owner

## Problem

`hot-items` reached 34% on 300 sites on separate machines, and 72% in the simulator. The real timeline had a first round of 3 s,
a tail of 200 ms in each round, and then 30 to 450 ms in which no site was busy.

The simulator now can charge CPU time. With 440 Mbit/s links, 25 us for a message, 1.5 us for a KiB, 4 ms for a handshake on
one thread, and speeds of 0.74, 1 and 1.26, it gave 34.5% and the same timeline at the first try. All figures here are
**simulated** with those costs, on 300 sites with 32 updates of 10 ms each, from single runs.

## What each change gained

| Change, in this order | A steady round |
|---|---|
| None | 600 to 900 ms |
| Sites balance leaves by their end times, and start no burst with a few leaves | 590 to 760 ms |
| Hints about a backlog of continuation frames are not forwarded | 430 ms |
| A single other frame below the leaves runs early | 415 ms |
| Each array moves to the root of its tree, which merges it when the last release arrives | 385 ms |

- **The gaps were handshakes.** Idle thieves all followed the same stale hints, so up to 200 sites dialled each of the last
  busy ones. Those sites' own dials, for the tokens of stolen frames, waited up to 520 ms behind them. Balancing alone
  therefore shortened the tail and gained little.
- **Halving is too coarse and too late** for speeds that differ by 1.7. A site with only leaves now probes whenever an eighth of
  its backlog has run, and the victim gives as many as make both end together.
- The hashing frame was the oldest in its queue, so it ran last, and its frees revoked 4,800 copies on the critical path.
- One owner received, replicated and sent 16 arrays, about 9 ms each time. Now the copies go down while the joins and the next
  spawns are under way. A root that gets a late delta stops merging early for a few rounds.
- The first round was bound by 270 sites dialling the module's catalog shard. Routing over open connections and several
  handshake threads, which came at the same time, removed that.

| Sites; 16 rounds with the start | 75 | 150 | 300 | 600 |
|---|---|---|---|---|
| `accumulate`, updates a second | 6,044 | 11,895 | 23,229 (77%) | 45,056 |
| `write_range` | 6,205 | 12,096 | 23,782 (79%) | 46,451 |

On **separate machines**, 300 sites then reached 66% in one run of `--duration 8`. Workers there are at times preempted for
tens of milliseconds, and a hop takes 2 to 5 ms. With 1% of the tasks delayed by up to 40 ms, and more jitter, the simulator
gives 69% for 12 rounds on 200 sites.

After 16 rounds, the new arrays lie in index blocks of other directory shards, and each round first waited for their
ownership. A shard that creates its collection's elements in order now requests them ahead: 435 to 420 ms a round over 36
rounds on 200 sites, with those delays. That came after the run on separate machines.

## `update` and `write`

On **one host**, with 15 sites of 5 to 40 workers, office links, tasks of 1 ms and 38,400 updates, in single runs. The owner's
link allows 3,815 a second, and its own workers need no link. Runs of half that length gave 2,100 to 3,700 while the host's
load average was over 600.

| Writers | 75 | 150 | 300 | 600 |
|---|---|---|---|---|
| `update` | 3,827 | 3,937 | 4,290 | 4,455 |
| `write` | 3,803 | 3,971 | 4,473 | 4,313 |

## Failures and wrong guesses

- TCP retransmission timeouts were the first suspect. But the merge, with far more messages than the joins, was never slow.
- Treating a pool as busy while a site waits for items also suppressed a program's first burst, whose entry task waits for an input.
- Running the hashing frame at the very start of a round put its revocations in the way of the copies. It now follows a leaf.
- Merging all elements of a collection at the first read of one became useless once the arrays had different owners, and was removed.
- With preemptions, none of these gained: moving fewer leaves near a round's end (up to 10 ms worse), clamping outliers of
  the leaf time, and forbidding a second burst just after the first.

## What remains

Of the 65 ms that a round loses, about 30 pass between the median and the last site's end, 20 in joins and 15 in spawns.
