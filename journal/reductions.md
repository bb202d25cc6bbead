# A global minimum in each step

## Problem

Tiles send a value to one keyed frame, which sends the minimum back. Each hop is a save and a transfer, or 1.5 round trips, so a step lost three
round trips for each level of the tree. [Speculation](speculation.md) hid little of that. It needed tasks of 1 ms, it needed the frame to exist already, and
the result of a speculative reduction was held until its saved tokens came.

## Decision

- A speculative task that writes no item previews its own tokens at once, to frames here and on other sites. It does so only if nothing else of its program can run
  on the site, and if its tokens complete a frame there or none of their receivers is there. A coordinator that plans rounds ahead, as the flood's does, thus rarely sends more messages.
- A frame that only previews have reached can run speculatively, such as an inner node on the way down.
- For tokens to another microthread, the run time of the site's whole step decides whether previews pay, and not that of one task.
- Short tasks may fill two saves with speculation, up to 32 for each worker instead of 3.

All of it is soft state, and a result still commits only if its inputs equal the saved tokens. So no promise depends on it.

## Results

**Simulated**, with a round trip of 2 ms, 64 tiles, one worker a site and no CPU cost in the daemons; one seed. Each cell has the round trips that a step takes
beyond its tasks, without previews and with them. `reduction_test.cpp` has the method. It was not measured on real sites.

| Task time | 0.1 ms | 0.3 ms | 1 ms | 3 ms |
|---|---|---|---|---|
| One level, 4 sites | 3.4, **2.6** | 3.4, **1.3** | 3.3, **1.3** | 3.3, **1.5** |
| Two levels, 16 sites | 6.2, **6.2** | 6.4, **6.4** | 6.2, **4.2** | 6.2, **3.3** |

## What remains, and tokens that bypass the backup

The values now travel in one round trip for each level, but the commits follow at three, and a tile starts no step before its last one has committed. So a step
takes the longer of three round trips for each level, and its work plus one. That explains the cells where a site's step is short.

The table bounds what a bypass could gain. It is at most 0.5 round trips for each level where a site has work for two round trips a level, and up to two for shorter
steps. A stencil without a reduction loses 0.8 round trips at 0.1 ms and under 0.5 at the other task times, with or without previews. So a bypass pays only for barriers whose
steps are under about 4 ms on an office network, and it was not built. It needs the replicated records that [keyed-fusion.md](keyed-fusion.md) describes. A backup that confirms
straight to the receiver would lower the three to two, but the primary would no longer know which batches count as saved while it adds a candidate.

## A failure

At first the step's run time decided for all tokens. On shared cores a save takes over 1 ms because the daemons are busy, so a stencil of 0.05 ms tasks began to
speculate, which made them busier: 286 instead of about 170 us a frame, in one run on a loaded host.
