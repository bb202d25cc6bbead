# Fused tasks: short frames run their descendants inside the worker

## Problem

A round of 512 empty hot-item updates took 3.3 ms on a nearly idle host, all on one site. Each update cost about 2.8 us in
the worker, of which 1 us is the kernel and the merge of its delta, and more in the site: a frame, a transaction, two trips
through the codec and a token. The profile was flat. With 8,192 updates for each writer, the daemons used 14 us and sent
1.8 KB for each update, because every batch replicated the live frames. No local change could give a factor of three.

## Decision

The site no longer sees most frames. A *fused task* gets several sibling frames, a set of microthreads and the items that
were read recently. The worker runs the frames and their descendants depth first for up to 2 ms, and returns net effects.
This replaces the batches of accumulations of [hot-item-rounds.md](hot-item-rounds.md), and also serves any recursion of
tiny tasks.

All figures are from **one host** with 16 sites, whose other load varied widely.

| Empty tasks | Before | After |
|---|---|---|
| `hot-items`, thousand updates a second | 44 to 154 | 158 to 327 |
| The same with `--round-tasks 8192` | 213 to 632 | 1,580 and 1,650 |
| `fork-join --tasks 6000000`, million a second (one run each) | 2.3 | 10.0 |
| The daemons' CPU seconds in that run | 15.9 | 1.7 |

An undisturbed round of 512 now takes 1.5 to 1.8 ms. One fused task takes 0.9 ms, nearly all in the kernel and the merge,
which take as long in a plain loop. The rest is four trips to the worker in sequence, and five copies of the 512 KiB of arrays.

## Details, and what was rejected

- **Reads take effect at the commit.** The site cannot know which of the offered items the calls will read, and marking
  all would report false races. The commit is stale if a copy has been revoked meanwhile. A request for each item would cost
  a round trip to the site, and a suspended task that moves must repeat its requests, which a time limit makes impossible.
- **Deltas are merged by depth.** One mark with the largest depth for all ranges could fail a correct program.
- **A call is never undone.** Deltas are merged in place, so any error or other effect fails the whole task, and the frames
  run separately. Errors therefore name the right microthread.
- **A microthread qualifies after 16 short tasks.** In a tree whose one microthread both splits and runs long leaves, a
  fused leaf would hide its siblings from thieves. One that turns long after qualifying still does so, for two calls at most.
- `--check` and `--trace` need each frame, and fuse nothing.

## Failures

- One slow call at first disqualified its microthread. On a loaded host most slow calls were preemptions of 2 to 3 ms. Now
  two successive tasks must be slow, or one must take 30 ms.
- With every eleventh task irregular, no fused task ever committed, which `BatchesDoNotChangeTheOutput` showed. The call
  count now starts at two and doubles.
- The fault simulation passed 1,500 seeds without fusing anything, since its tasks take milliseconds. It now draws
  `max_fused_call_time`.
- A large round starts as 16 frames that look cheap, and waited 16 ms before it spread. The fused time of the last round
  now decides. This was not measured by itself.
- At the start of a large round, sites kept splitting while an array was missing, and replicated thousands of leaves and
  tokens. Holding the splits back took two alternating runs from 0.95 and 1.32 million to 1.58 and 1.65.
- Spreading a collection's index blocks halved the rate of small rounds: a message in each round forces a checkpoint of
  all arrays. Blocks now spread from 32 sites on, not 16. Larger pools still pay that cost.
- Merging with AVX-512 saves about 10% of an update in a plain loop. Merging backwards, for the cache, saves nothing.

## What remains

At the start of a round, a site has not yet read the new arrays. Its first fused tasks return their leaves unrun, and
thieves take those one small share at a time, with a token for each.

The bodies that siblings read had no bound at first. `test_site_that_cannot_spill_exits_with_an_error` then timed out in 10 of 16 runs,
with the worker busy on fused tasks that carried hundreds of spilled items of 1 MiB. With a bound of 8 MiB, 24 of 24 runs passed.
