# Where a leaver's tiles and shards go

**Problem.** On separate machines, 200 of 420 sites left in 27 s. The stencil ran at 68%, and the report counted 17 late leaves.

Those 17 were exactly the leavers that held 512 MiB: without an emulated link, the report allowed 3 s whatever a site held. At
1 Gbit/s, seven were late, and at the 50 MB/s of those links, one. It took 40 s, for a cause that the report does not show.

Figures are simulated unless they say otherwise: 50 of 105 sites leave, with links of 480 Mbit/s, speeds that differ by up to 1.5,
10 ms tasks and 16 tiles of 192 KiB for each site. The runtime costs no CPU time there.

## Tiles

A leaver's shard moves to its backup, which then has twice the tiles, far from its own. All tiles advance at the pace of that site.

| Utilization, three seeds | Before | After |
|---|---|---|
| The leaver divides its tiles among the neighbours' shards; leaves over 27 s | 0.898, 0.892, 0.865 | 0.971, 0.939, 0.972 |
| The same, in the 5 s after all leave at once | 0.712, 0.493, 0.568 | 0.764, 0.747, 0.858 |
| Parts that meet on one site are merged; all at once, at a later commit | 0.819, 0.838, 0.790 | 0.933, 0.936, 0.933 |
| The same until the last exit, with three leavers that own 512 MiB | 0.782, 0.737, 0.796 | 0.925, 0.926, 0.875 |

When all leave at once, half of the neighbours leave too, so division alone gains little. The stencil then stayed near 80% for
as long as it was watched, although the sites' frame counts were even. Sites had fragments in up to three shards, and stealing
never joined them. With merging it is back at 99% within a second.

In an eighth of the night, with one seed, division raised the busy fraction inside the drain from 0.855 to 0.925. The guess had
been that parts with 10 MB tiles are too large to divide. That run had no byte limit. Merging parts above 16 MiB is untried.

## Copies

Six leavers own 512 MiB each and are each other's backups. Four seeds ran with leaves over 27 s, and four with all at once.

| | Late leaves of 400 | Worst exit, over 3 s + 1.5 x bytes / rate |
|---|---|---|
| Before | 33 | 3.27 |
| The second target prefetches from the old backup | 19 | 2.73 |
| Placement by bytes | 5 | 1.10 |
| Both | 0 | under 1 |

Placement broke ties by age, so the shards of old sites, which are the large ones, all went to the same few targets. Exits took
up to ten times one copy. A primary now reports its size to the view when that has grown by half, or halved.

Other seeds still have late leaves: 3 of 200 at up to 1.19, and with a stencil and three holders, 4 of 300 at up to 1.44. They
were not traced. A catch-up still starts again when its candidate leaves, and a prefetch shares its source's link.

Letting a leaving backup send every copy, instead of the primary, was not built. It would share the link with the leaver's own
tiles, for which a stencil waits.

## Real processes

`drain --sites 16 --duration 8 --data-mib 512 --link-mbit 1000 --link-rtt-ms 2`, on a loaded host. "After" includes an hour of
other changes.

| | Before | After |
|---|---|---|
| Efficiency inside the drain | 44%, 66% | 81%, 82%, 83% |
| With `--all-at-once` | 65% | 71% |
| Longest leave, against a limit of about 9.5 s | 9.9 to 14.0 s | 9.6 to 13.1 s |

One leave is late in every run. The probable cause is that the holder's items are seconds old and only logged, so they go to its
backup and only then to a third site. Forwarding staged bodies from the backup would overlap the two, and is not built.
Three longer runs of 8 sites support that: 512 MiB left in 11.2 s at 10 s into a run, and in 5.6 to 5.7 s at 14 to 36 s. They ran
at once and at low priority on a loaded host, at 41 to 51% efficiency.

## Separate machines

The drain of the first paragraph, at commit `9fa7147`, ran at 86.6%, and 95% of the leaves took under 10.1 s. At 1 Gbit/s, 11 of 200
would be late, but the links gave about 55 MB/s. Five sites were still leaving when the stencil ended; their times were not kept.
