# Barriers on many sites: the coordinator's site was the straggler

## Problem

`neap bench hot-items --sites 300 --duration 8` of 5efb2ba2 reached 48.7% on **separate machines** (63 machines, a core for each site), against a target of 85%. At 1,000 sites, 0.7.0 had 27%, against 60%.

| Share of the cores at 300 sites | |
|---|---|
| Sequential work | 48.7% |
| Further worker time; daemons; other kernel time; hypervisor | 4.1%; 11.1%; 5.9%; 4.3% |
| Idle | 26.0% |

So with no idle time at all, those machines would give 66%. The target needs fewer messages as well as a shorter barrier.

`simulate_night hot-items` now runs this benchmark on the machine model of the storm. With no further fitting, 100 simulated sites gave 49.1% and 7.1 MB for each useful second; the real 300 had 48.7% and 7.1 MB.
All figures below are **simulated**, from single runs, which at 1,000 sites vary by several points.

In a round, a site sends 418 messages and 2.3 MB, and cuts 53 batches. It reads 12 arrays and changes 11, which alone takes 69 channel messages to 23 peers. Of a round of 560 ms,
450 are tasks and the daemon, 20 the spread of the sites' ends, 40 four levels of joins, and 40 three levels of spawns.

## At 1,000 sites

A timeline of commits showed rounds of 0.55 s, each followed by up to 1.2 s in which a handful of frames remained, always on the same few sites. The program's coordinator received 24,500 reports in 9.6 s, most
of them over the overlay. At a barrier every shard is passive, and reported that after 1/64 of the program's age, again after each revocation or pushed copy. A longer stall caused more reports.

A passive report now waits 0.3 ms for each site that the program has kept busy, and at most an eighth of its age. The program's end waits as long, once.

| `simulate_night hot-items --sites 1000 --duration 1.9` | `passive_delay_per_site=0us` | Default |
|---|---|---|
| Efficiency of six rounds, with start and end | 20.0% | 29.3% |
| The second to the sixth round | 2.15, 1.4, 0.8, 1.25 and 0.7 s | 0.8, 0.65, 0.65, 0.6 and 0.65 s |
| Reports to the coordinator | 24,500 | 7,700 |

Runs of four rounds had 18.4% before, and 18.9%, 25.3% and 26.9% with variants of the delay; the first of those three is the final one. In so short a run, the start and the end dominate.
At 300 sites, a first variant gave 39.7 to 41.0%.

On **separate machines** (125 with eight sites each, and one for the client), `--sites 1000 --duration 8` then reached 30.1%, or 30,000 updates a second, against 27% at 0.7.0. That is one run, with all other changes of the release.
The first round took 3.7 s of 26.7 s, and the later ones about 0.9 s. The cores were idle for 41%, and daemons, the kernel and the hypervisor took 26%. With no idle time the run would have reached 51%, so the target of 60% needs fewer messages too.

## What gained nothing

On 100 sites, from 49.1%. None of these was kept: together they gave 1.4 points on 300 sites, and lost on 1,000.

| Change | Efficiency | Messages, from 418,000 |
|---|---|---|
| Leaves move only for an imbalance of 30% | 48.8% | 403,000 |
| Probes after a third of the backlog, not an eighth | 49.5% | 386,000 |
| No report of a hot read to the frame's creator | 48.5% | 428,000 |
| Five permission trees, not 17 | 50.6% | 369,000 |
| A site with a backlog cuts a batch for every two tasks at most | 48.7% | 361,000, with half of the batches; waits for items rose as much |

Sharing the last frames of slow sites was the first guess. But the late sites had overloaded daemons, which cannot give frames away either.

## What remains

- The first round takes 1.85 s on 1,000 sites and the end 1.1 s. In both, every shard reports to one site, and a tree of reports would be needed. Applying the delay to the first round did not shorten it.
- A steady round is then 0.63 s, or 51%. The rest is CPU time for messages, and seven hops that each wait for a save.
- `--variant write` still falls from 75 to 300 writers ([N26](bugs/known-n26-hot-writes-slow-down.md)). One site creates all arrays, and each update carries 32 KiB to it. Referrals do not apply, since those frames
  already go to the item. Moving an array once its updates arrive is too late, as all of a round's are on their way by then.
