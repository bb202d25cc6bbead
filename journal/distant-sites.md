# Distant sites

## Problem

One site at 30 ms and 100 Mbit/s made a stencil on three local sites 1.8 to 2 times as slow, and a zone for each office 2.9 times (real processes, 0.7.0). A token waits for its sender's backup, which was chosen without regard to
latency, and the cost model had one token latency for all sites.

## Knowing the distances

| Option | Why not |
|---|---|
| Zones | They name failure domains, which may be in one room, and are optional |
| Each site publishes its median round trip | With two equal offices all sites look alike |
| Network coordinates | They need steady probing, and each adjustment would be a view |
| **The round trip to the leader, and to sites that are as far from it** | Chosen |

A site whose parent in the dissemination tree is near copies that parent's value. So in one office a site sends one probe for each new parent, and publishes nothing. Load must not look like distance: one fast reply proves
a peer near, and a distant one needs four replies within 15% of the fastest. Two offices that are equally far from the leader are told apart only if one of them is a single site.

## Results

Simulated: 16 tiles with tasks of 3 ms and 600 steps, which take 11.0 s on three near sites. Seeds 1 to 3 (`distant_site_test.cpp`). Distant sites have 100 Mbit/s, and are distant from each other too.

| | Round trip | One distant site | Three |
|---|---|---|---|
| Near backups only | 60 ms | 17.3 to 18.9 s | 108 s |
| And a token latency for each site in the cost model | 60 ms | 11.2 to 12.2 s | 11.7 to 13.0 s |
| And the entry frame and the directory in the largest office | 30 ms | 11.3 to 11.7 s | 11.0 to 11.9 s |

So a program of 11 s can still lose 9%. With four times the steps, which the test has, the loss was 0 to 3%. Most of it is at the start, before the first plan. The catalog shards and the client's site may still be distant, and the module crosses their slow links.
With tasks of 200 ms, three distant sites cut 73 s to 38 s, so they are still used where that gains.

A backup with no workers still turns lineage off. Placement now avoids that while a second working site exists, except in a drain to servers. Logging regardless was tried too briefly to keep: one worker and three servers sent 21 MB for
77 MB of tiles, with no baseline measured.

The cost model has no shared uplink.

## Steals

A scatter gave a distant site its share of each phase, and it stole any frame that had waited for 1 ms. Now a scatter stays in its office, and a distant thief needs a backlog of 16 round trips.
Simulated, in multiples of the time on three near sites; seed 1 before, and seeds 1 to 3 after:

| Tasks of a phase | One distant site, before | After | Three, before | After |
|---|---|---|---|---|
| 6 of 3 ms | 4.22 | 1.01 to 1.04 | 5.97 | 1.07 to 1.11 |
| 24 of 3 ms | 2.52 | 1.01 to 1.04 | 3.21 | 1.03 |
| 96 of 3 ms | 1.34 | 1.03 to 1.05 | 1.85 | 1.08 to 1.13 |
| 12 of 20 ms | 1.34 | 1.01 to 1.02 | 1.44 | 1.01 to 1.03 |
| 48 of 20 ms | 0.92 | 1.02 to 1.03 | 0.90 | 1.03 to 1.07 |
| 48 of 200 ms | | | 0.62 | 0.62 to 0.65 |

So one distant site costs at most 5%, and three up to 13%, whose cause is not traced. The fifth row has lost its gain: a backlog of 8 round trips kept it with one site (0.92), but cost 7% with three.
It has not run on real processes.
