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

Frames without anchors are stolen without regard to distance, and the cost model has no shared uplink.
