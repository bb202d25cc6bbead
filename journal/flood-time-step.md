# The time step of a member that spans sites

## Problem

The stable step depends on the deepest cell of the whole member. Taking it from the previous round puts a barrier
between all rounds. Taking it from an older round means that it can turn out to be too long.

## Decision

Round r is planned from the largest depth h of round r - 2, for a depth of 1.5 h + 0.2 m. Each round reports its largest
depth at any step, which is checked against the linear stability limit. The margin was not tuned. It costs 22% more
steps than the limit in deep water, and 30% at 1 m.

| After a failed check | Cost |
|---|---|
| Fail the forecast | Not acceptable: a quarry that fills is ordinary input |
| Roll back | Two rounds are in flight, so it needs two old versions of each tile, or a periodic checkpoint: 2 to 3 times the replicated state, all the time |
| **Restart the member with a floor on the planned depth from the failed round on** | The member's work so far, only when it happens |

A restart repeats the earlier rounds exactly, so checkpoints could be added later without changing any result. Each
restart more than triples the planned depth, which bounds their number.

## Measured

With a storm that peaks at 140 mm/h, none of 40 members restarted on five terrains: three small catchments, SRTM
mountains where pits reached 16 m, and the demo. With 900 to 1,500 mm/h on random rough terrain and up to 64 steps a
round, 97 of 480 members restarted, and all equalled the sequential driver. A 30 m shaft that forces restarts is within
3 cm of a run with one step a round, which has none.
