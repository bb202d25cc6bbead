# The last check of 0.7.0

All of it ran on the final product code unless a row says otherwise, at the same time on one overloaded host.

| Check | Result |
|---|---|
| Recorded requests against the promises, with an independent checker: three clusters for about four minutes each, with recoveries, 20 kinds of fault, and a faulty site | No violation |
| 20,000 fresh fault seeds, from 330,000,000 in each of the eight ranges | **Three failed**; see below |
| The 143 checks of the bugs listed at 7f9a980 | 134 pass. [N4](bugs/known-n4-contended-items.md) fails. Eight stop in their setup: seven at the refusal of a stale recovery, and one at the listing of an upload |
| Five of those eight, with `--accept-stale-data` or a delay added | All pass. Nobody else confirmed these copies. The other three show the old values that this flag accepts |
| The forecast, integrity and desktops checks | 0 of 35 checks fail |
| A root from `debootstrap --variant=minbase`, with a compiler cache from another | `./run.sh` and `./run.sh package` exit 0. With the checkout hidden, the archive runs a forecast on three sites |
| `./run.sh test` in that root, at 8ae92b1 | It stopped after two failed simulations, which now pass elsewhere. **It was not repeated there** |
| [The cost of the fixes](cost-of-fixes.md), at 0326a04 | 1.13 times the makespan of 7f9a980, and 2.19 with verification |

| Seed | Failure |
|---|---|
| 7330000638 | [A relocated program is called absent](bugs/relocated-program-not-found.md) |
| 12330001672 | [A late dispute refuses an output](bugs/late-dispute-refuses-output.md) |
| 7330001879 | Shards wait after one replica's machine is destroyed and the other exits 14 ms later on a damaged value. That is the documented wait for `neap recover`, [which the scenario did not allow for](bugs/corruption-and-disk-loss-in-one-scenario.md) |

The large chaos test, the night of 52 sites and the drain of 420 were not run again.
