# Churn on 2,000 simulated sites

The target is right answers through a storm, a drain and crashes, with at most twice the messages for each site that 420 sites have, and a busiest site of at most 10 times the median.

    simulate_night churn --sites N --duration 60 --task-ms 400 --data-mib 8 --crash-interval 15 --messages

| Simulated | 420 sites | 2,000 sites |
|---|---|---|
| Answers | Right | **Not known: the run was stopped unfinished** |
| Messages a second for each site: median; busiest | 332; 1,621, or 4.9 times | |
| Cost of the simulation | 4 CPU minutes and 3 GB | Over 50 CPU minutes and 19 GB |

## 1,000 sites on separate machines

One run each, on 125 virtual machines with a core for each site. All answers were right.

| | Storm | Drain of 476 in 75 s | Night, verified |
|---|---|---|---|
| Makespan; efficiency | 69.5 s; 43.6% | 248 s; 41.7% | 667 s; 29.0% |
| Messages of the busiest site over the median (target 10) | 7.5 | 4.1 | **11.5** |
| Late leaves of 476 (target 0); the longest leave | | **28**; 47 s | **45**; 20 s |
| Longest gap in commits: after a kill; after a freeze | 8.0 s; 7.3 s | | 27.8 s; 64.8 s |
| Suspensions | 0 | 3 | 1 |

No site was slowed on purpose. Whether the hypervisor had slowed the suspended ones was not checked, and the late leaves and the gaps are not traced.

## What limits the design next

**Every site scans the whole view, for each view or on a timer.** Views are deltas, but their number grows with the churn, and so with the pool: each of 420 sites received about 900. In a sample of 15 s of the run of 2,000, such scans took
about a third of the simulator's CPU time. None was changed, since the profile of 504 real sites does not show them.

| Scan | When |
|---|---|
| `ConflictGuard::handle_view`: all sites | Each view |
| `BlockedWriteMonitor::check_suspect_shards`: all shards | On a timer that views start |
| `SiteDeparture::count_replicas` and `awaits_absent_replica`: all shards | On a leaver |
| `may_send_bodies`: all shards | For each loan from a leaver |
| `lacks_copies`: all sites | For each stored object that is checked |

An index of the view by site, and handlers that use `ViewChange`, would remove them.

At 420 sites the most frequent messages are the overlay's acknowledgements, views, the log, and the snapshots that plans request. A plan of a collection that spans the pool asks every part.
