# Scheduling a night of stencils

[placement.md](placement.md) has since replaced the rules that moved anchors.

## Problem

The first full night left 44% of the core time idle. `tests/simulation/scale/night_test.cpp` reproduces its task graph,
bytes and churn. All figures here are **simulated** single runs of an eighth of the night: 60 forecasts of one member, 3
sites that 50 join and 25 leave, 60 MB/s links, tiles of up to 10 MB and 12 ms, and 3,000 rounds. They are the fraction of the
online time in which workers run tasks, replays included. Runs of one design differ by 1 to 3 points. The simulator charges
nothing for the daemons' CPU time, and this workload has no terrain or output.

With tiles of 2 KB the old scheduler was 92% busy, although each site held up to 12 programs. With the real sizes and
halos of 100 KB it was **19%** busy in the first 300 s. A move is the expensive event: a tile crosses three links in turn,
which takes 0.5 s or seven rounds, and its whole member waits.

## Steps

They are cumulative. The changes within a row were not measured separately.

| Change | Halos | Busy |
|---|---|---|
| Tiles move one at a time; parts probe their peers; new tiles join their neighbours; border tiles run first; sites are shared by rounds | 100 KB | 44% in the first 100 s |
| A collection is identified together with its program; a steal has a byte limit; an idle thief takes a small whole member | 100 KB | 77% in the first 130 s, and falling |
| Moves that stall wait for shared time windows; a migration does not count as a slow link | 100 KB | 74% in 520 s, not finished |
| Cut edges count as load; a newcomer gets a part of the final size; smaller halos in the flood model | 30 KB | 84% |
| States of tens of MB are checkpointed after 8 s instead of 4 s | 30 KB | 86% |
| Large members leave a crowded site first; a lone part never moves whole; a former owner forwards tokens itself | 30 KB | 86% and 87% (two seeds) |

The second row holds a bug that the real night had too. Ids derive from the entry frame's, so the n-th members of all
forecasts have the same collection id, and each victim believed that each thief had a part of its members. A log of the
steals showed it.

Before the third row, the largest member was stalled by about three moves a second. Each move delayed batches, which made
the site's tiles count as slow, which caused the next move.

The last row gained nothing overall, but the largest member's rate between 20 and 60 s rose from about 1 round a second to 5.

The same design is 93% busy on 125 MB/s links. At 60 MB/s, 12 forecasts of 8 smaller members on 74 sites are 93% busy, and the
first 40 s of the full night 94%.

Reading the flood model showed a fault that this workload lacks. Its dry tiles cost almost nothing, so they fitted any quota,
and would have been scattered by the time they became wet. A cheap tile now moves only with most of its neighbours.

## The link bounds a member that spans sites

One member of 9 x 9 tiles on 10 sites, after it has spread. Each remote halo leaves a site three times.

| Link | Halos | Busy |
|---|---|---|
| 60 MB/s | 100 KB | 44% |
| 60 MB/s | 30 KB | 82% |
| 125 MB/s | 100 KB | 76% |
| 1,250 MB/s | 100 KB | 88% |

Charging 20 ns for each byte of a cut edge raised whole runs from 41% to 45% at 60 MB/s, and from 79% to 82% at 125 MB/s.

## Tried and dropped

| Attempt | Result |
|---|---|
| Smallest members to the newcomers first | Busier while sites join, but the small members finish early, and the large ones then have nothing to fill their waits |
| More rounds for programs with more cores, in dispatch only | 84% against 86% |
| The same in dispatch and in the loads | 85 to 88% in four runs |
| Two rounds instead of three for a member that spans sites, with more cuts allowed | 83% against 86% |
| Windows half as frequent | The same, with a quarter fewer moves: kept |

## What was still idle

Of 13.5 points, about 5 are the last 70 s, in which only the largest members are left. About 4 are the drain, which leaves
the largest member a third of its speed: one of its dozen shards is nearly always moving. That is also why it ends last.
About 2 are newcomers that wait for the first sites' links. Not starting a member until it has room would save those
transfers, and is untried.

## A trace of the real night

An eighth of the real night, with full-size catchments of one member on 52 sites, ran on **separate machines** with a temporary
patch that logged each site's tiles once a second. The guess was that the scheduler caused most of the idle time. It caused a
third: sites that always had ready frames ran tasks for only 88 to 90% of the time ([worker-ring.md](worker-ring.md)). The trace
also corrected the simulated night, which now has 1,900 rounds, give or take 12% for each member, and wet tiles of 21 ms.

## Finishing together

Equal round times do not correct a lag. The largest member loses most of the drain to stalls, while the small members on its
sites use that time and end early. The last minute then has only parts that wait for each other. So a keyed frame may report its
anchor's progress, and a load is the run time of a round times the fraction that remains. Busy time in three seeds; the rows
are cumulative, except for those marked as dropped.

| Change | Busy, % |
|---|---|
| None | 89.5, 88.8, 90.8 |
| Loads count the remaining rounds | 90.7, 92.6, 92.6 |
| A stencil with more remaining rounds also gets up to 4 times the share of its site | 93.1, 92.1, 92.2 |
| Dropped: a part gets 2 times the share of other work instead of 3, and whole members move at a load ratio of 1.4 | 91.0, 92.2, 92.1 |
| Hints name a site with a spare independent member, for sites whose parts wait | 92.5, 93.7, 94.4 |
| A part gets 8 times the share, so that small members last for the waits | 95.0, 92.6, 95.0 |
| Dropped: a victim never cuts an independent member while it has a part | 93.4, 93.3, 93.8 |
| Halos and tiles skip the sender's backup ([lineage.md](lineage.md)); the fraction that remains instead of the rounds | 95.8, 95.2, 96.4 |
| The larger share for more remaining rounds is removed again | 96.6, 95.9, 96.3 |

Counting rounds is best for the makespan, but a forecast of 30 rounds beside endless ones then had almost no load, and was not
spread. A fraction treats a new short program like any other.

A trace of the full night on separate machines showed two faults near the end. Nearly finished members had no weight, gathered on
one site and then took a minute for their last 30 rounds. And moves tripled the time of the last member's final rounds. With a
weight of at least 0.05, and no move that the remaining rounds cannot repay, a simulated night with larger first forecasts went
from 95.6, 96.8 and 95.8% to 96.2, 96.3 and 96.4%. The floor alone changed nothing, and one of 0.15 lost a point. So did cutting
for a site that already has a part at a load ratio of 1.6 instead of 3.

Both changes were removed again. The next full night's tail grew from 20 to 31 s, and the simulation, given a crash every 70 s
instead of every 240 s, agreed:

| Busy in four seeds | % |
|---|---|
| Floor of 0.05, and late moves refused | 94.6, 95.3, 94.8, 95.4 |
| **Neither** | 95.5, 96.1, 96.4, 96.2 |
| Floor of 0.1 for parts only, and fewer refusals | 95.8, 95.6, 94.7, 95.0 |
| The same with 0.25 | 93.5, 94.3, 94.7, 93.9 |

A floor does make the large forecasts end first, which saves up to 5 s of downloads, but it costs as much in idle time. In both
real nights, a crash in the last minute stalled a member for 11 to 15 s, which it had no time to make up.

## Starting one stencil

`tests/simulation/scale/stencil_test.cpp` runs the program of `neap bench stencil`, whose tiles a tree of short tasks creates.
The `Spreader` sends each subtree straight to its share of an idle pool.

| 16 sites, 10 ms tasks, 19 steps | Efficiency | Moves for each tile, of which 1 creates it |
|---|---|---|
| Spreading alone | 90.5% | 2.0 |
| No steals of new tiles or their creators for 200 ms | 84 to 92% | 1.5 |
| No second burst from a site that was slow to load the module | 93.5% | 1.0 |

With 100 ms tasks and speeds that differ by 1.7, 64 sites reach 98% and 420 sites 89.5%. There the busiest site receives 9.6
times the median of messages. Most of that loss is granularity: the most loaded site stays about one slow tile above the
mean. Judging the last tile by its time on the thief gave 90.2%, and was dropped.

That diagnosis was half wrong. On 100 sites and over 50 steps, a trace showed idleness that grew for 35 s and then faded. Keyed
frames ran before spawned ones, so a site that was never idle never created its last tile, and a growing cone of the grid waited.

| 100 ms tasks, speeds that differ by 1.7, 50 steps | 100 sites | 256 sites |
|---|---|---|
| Before | 93.0% | 97.2% |
| Where a move takes less than a task, an idle thief gets 0.7 tiles more than evens out the loads | 97.9% (89 to 96% with 0.3 to 1 tiles) | 98.6% |
| Each step also lets one spawned frame overtake it | 99.2% | |

The first change at first collapsed `Sharing.ASlowLinkDoesNotHoldBackAStencil` to 19%, so it excludes congested sites. With 10 ms
tasks it gained 0.8 points, and does not apply there.

A slow link made a site's tiles count as slower in proportion, which converged from the wrong side: 85 to 93% over six seeds of
`Sharing.ASlowLinkDoesNotHoldBackAStencil`. With the factor squared, four seeds give 91 to 94%.
