# Channel messages wait for their sender's view

## Problem

A primary that has been replaced runs on until it sees the new view. A third site with an old view could send it the answer to
a request of its successor, and it asserted that it had asked (seed 9024545). It can save nothing, so the cost was a crash.

## Options

| Option | Verdict |
|---|---|
| Tolerate each unexpected answer | Done first, for one message. Every present and future assertion would need it, and the checks would be lost for real defects |
| The sender's epoch in each segment, echoed to that shard | Not sufficient. A request goes from A to the directory to the owner, and the owner, which answers A, has had no segment from A |
| Wait only for views with a failover or a loss | Sufficient, and free in a join storm. It needs a field in the view, and the figures below leave nothing to gain |
| **Wait for the sender's view** | Chosen |

## Why it is sufficient

Let view V replace the primary. Its successor sends with V or later, and so does each site that delivers such a message. If a
shard on the way fails over, a view after its old primary's promotes the backup, so the chain continues. The replaced primary
can then deliver the answer only in V or later, where its state machine is gone. The same holds for a shard that V has lost.

`CheckingStateMachine` now carries a vector clock, and checks every delivery. The 400 random replication scenarios pass that
check even without the fence. A directed test, which cuts a peer's two replicas off with the old primary, fails without it.

## Cost

The guess was that joins would stall a fine stencil, since a site pulls a view only 20 ms after it has heard of it. But the
tree delivers the view sooner. Simulated, one run each: worker utilization of 20 sites that run an 18 x 18 stencil
while 400 sites with no workers join.

| Task | Interval between joins | Views | Deferred messages, before and after | Utilization before | After |
|---|---|---|---|---|---|
| 0.25 ms | 5 ms | 55 | 80, 1,786 | 0.600 | 0.735 |
| 1 ms | 10 ms | 95 | 71, 1,355 | 0.900 | 0.937 |
| 1 ms | 0 | 9 | 238, 630 | 0.901 | 0.921 |
| 10 ms | 50 ms | 382 | 40, 407 | 0.961 | 0.964 |

The fence is not a speed-up: the stalls probably cause steals that happen to improve the partition, which was not examined. In
`AStencilSpreadsOverAStormAndSurvivesADrain`, the first commits (0.45 s), the utilization (0.964) and the drain (1.1 s) are unchanged.
