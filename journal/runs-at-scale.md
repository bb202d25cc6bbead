# Runs at 420 to 1,000 sites

All runs are single runs on **separate machines**: 105 virtual machines of eight cores, joined by tunnels that gave one site
about 60 MB/s. [figures-before-0.8.0.md](figures-before-0.8.0.md) has the figures; this entry has what went wrong.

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

## The largest forecast was stuck on one site

After a tenth of the night had reached 71%, the full night ran at `ee9e7e5` on 105 machines of seven cores. After 110 s, 359
of 420 cores were busy. After 254 s, 13 forecasts had ended and the second largest was 40% done, but the largest only 1%. The run
was abandoned, so no output was checked.

The counters of one site showed why. It held 1.9 GB within 25 s of joining, and saved its 23rd batch then and its 25th 87 s later.

1. The largest forecast started last, on a busy pool. Its members' first frames are short, so nobody stole them, and one site
   created all their tiles.
2. That put the site under memory pressure, which switched lineage off, on the wrong guess that this saves memory. Each batch
   then carried every tile, 1.7 GB, and a migration moves one chunk for each batch.

Tasks that rewrite an item are now logged under pressure too. A first version logged all tasks, and
`test_drain_in_waves_concentrates_six_times_the_cap_on_each_site` failed, most likely because backups lacked items that nothing
would rewrite. And a collection that starts with eight or more tiles beside another such one goes to a random site before it has
any body. That second change alone, on **one host** with 20 sites, 480 Mbit/s links and five small forecasts running, 25 s after
submitting one of 4,500² cells (two alternating runs):

| | Its tasks | Largest site's data |
|---|---|---|
| Before | 1,072 and 3,742 | 2,465 and 1,898 MiB |
| After | 18,533 and 12,472 | 714 and 974 MiB |

The tenth-size night then gave 66%, with a tail of 40 s instead of 14. One run each, on different machines, cannot tell a cost of
this change from chance.

A further fault: at 254 s the second largest forecast kept about 25 cores busy, and needed about twice that to end with the others. Large
members need a head start, or their tiles should be created where they will run. The simulated night missed all of this because
it submits the largest forecast first and has no memory cap.

## Three complete nights

| Commit | Makespan | Tail | Efficiency | Sequential seconds |
|---|---|---|---|---|
| `cfcce66`, with a trace | 444 s | 20 s | 74.5%, overstated ([benchmark-method.md](benchmark-method.md)) | 85,467 by the short sample |
| `6f6cb24`, beside other runs on 145 further machines | 460 s | 31 s | 69.2% | 81,798 |
| `243af33` | 426 s | 22 s | 69.8% | 77,402 |

Each ran on other machines, and all outputs were correct. In the last two, the short sample was 4% above the night's own member, so
the first was about 72%. In the night of 100 ms tasks it was 17% above, which is why that night's figure fell from 77 to 69% while
its makespan fell from 419 to 395 s. That night is 18% idle after its drain; the cause is not known.

The 420-site drain had 86.6% efficiency with one kill, and 83.8% in a longer run that also had a freeze. In the join storm, a sixth
of the pool still idles after the last join, probably while the stencil spreads to the sites that ran the tree.
