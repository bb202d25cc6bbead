# Runs at 420 to 1,000 sites

All runs are single runs on **separate machines**: 105 virtual machines of eight cores, joined by tunnels that gave one site
about 60 MB/s. [performance.md](../docs/performance.md) has the current figures; this entry has what went wrong.

## Hot items fell as writers were added

| Writers | 75 | 150 | 300 | 600 |
|---|---|---|---|---|
| Updates a second, first version | 3,064 | 2,015 | | under 3,000 (stopped after 60 s) |
| With stable trees and longer-lived connections | | | 5,158 | |

The run with 150 writers overlapped the start of another run on other machines. In the simulator, throughput rose with every
step, but it charges nothing for a TLS handshake. The likely cause, inferred from 5 to 14 ms of daemon CPU for each task and
not profiled: each round built its trees in the order of the requests, so every site dialled every other, and connections
beyond 128 closed after one idle second. Trees now follow shard ids, and 256 connections stay for at least 10 s.

That is still 17% efficiency at 300 writers. Each round starts on one site, and one site owns and revokes all 16 arrays, so most
sites are idle for most of a round. Spreading the owners and a tree for grants are untried.

## The drain stalls a stencil

The first attempt never began: its 60 s timeout did not cover replicating 2 GiB to a backup at 60 MB/s. In the second, 200
sites left within about 35 s, ten of them holding 512 MiB, and a site was killed or frozen every 20 s. All 200 left, 95% within
10 s, but the stencil stood nearly still for 25 s. The run reached its limit of 100 s with 1.2 million tasks done, so its answer
was not checked. The cause is not known. The suspect is a shard that saves nothing until a new backup has all its bodies.
[drain-and-crash-stalls.md](drain-and-crash-stalls.md) has the later diagnosis.

## The night's timeout was too short

The second night was given 840 s. Its benchmark drivers were paused just before that, so that the sites and `neap-flood` could
finish. No site crashed after that point, and the makespan, the online time and the digests were taken without the driver.
