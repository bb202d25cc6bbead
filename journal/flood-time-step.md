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

## A lag of four rounds

With rounds of 16 steps, a lag of two leaves one round for the reports, the coordinator's wait in a ready queue and the
orders. The lag is now four. With the old margin, a member of 3,000² cells then restarted, so the planned depth is
1.35 h + 0.5 m, which is equal at 2 m. Three such terrains under the night's heaviest rain, 205 mm/h for 800 s, reached
at most 0.64 of the depth that their steps allowed; with rounds of 32 steps, 0.93.

h is also extrapolated by four times its last rise. Members that restarted, of 8, in a storm of 150 mm/h:

| | Lag of 2 | Lag of 4 | With extrapolation |
|---|---|---|---|
| A small catchment with pits | 7 | 8 | 0 |
| SRTM mountains | 0 | 8 | 7 |

The mountains got worse. Their rounds last 80 s, so the depth is 400 s old by the end of the planned round, and their
forecast takes 0.64 CPU seconds where it took 0.46.
