# Independent check on 106 machines

Commit ee9e7e5, from the relocatable archive, with default settings except `--log-level debug`. 106 one-core virtual machines
ran one site each, and another ran the clients. Round trips took 2 ms or more, through tunnels. This was one run of under
6 minutes. It found no violation of a promise.

The programs, clients and checks were written against the archive and the manual, and are not in the repository.
Only `check_history` was reused. Keys were log-uniform: the busiest received 12% of all operations.

## Faults, within 310 s

| Fault | Sites |
|---|---|
| Join | 6 new ones, after 100 at the start |
| Graceful leave and return | 42, up to 30 within 4 s |
| SIGKILL | 30, up to 18 at once, for 18 s |
| Pause of 3 to 10 s | 1, then 8, each time with the crash of another site |
| Power loss, with unsynced writes dropped | 1, then 12 for 15 s, then 100 for 5 s |
| Return with an old disk; with an empty disk | 2; 2, one of them the first site. One at a time. |
| Partitions of 10 to 14 s | 12 from 18 only; 12 from the rest; 6 one-way; 50 from 56; the clients from 50 |

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| P1 | All 23,628 keys and 860 retained results were read back at the end. `list` had exactly the 22,744 keys that existed. | Held |
| P2 | 187,852 operations, 3,045 of them by tasks, were linearizable. 58 failed and 70 had an unknown outcome, all on clients with a 1 s timeout. | Held |
| P3 | The 60 forecasts ran 10 times, and all 660 files equalled `--sequential` each time. 6,794 other programs (1,122,533 tasks) had the expected outcome. 16 balances were exact after 1,117 transfer programs, and summed to 0 in 305 audits. All 344 races were reported. | Held |
| P4 | All 42 leavers exited 0, after 0.8 s at the median and 3.0 s at most. All 102 program restarts followed the simultaneous crash of 12 or more sites. | Held |
| P5 | Every site had committed frames since its last start. Work continued without the first site. | Held |
| P6 | Everything finished with no command, no site exited by itself, and no shard stayed under-replicated. No site retained a frame or a private item. All 281 requests to explain a slow program were answered. | Held |
| No write after a program's end | No put was overwritten after 168 cancelled or failed durable programs. | Held |

## Mechanisms

| Mechanism | Load under these faults | Evidence that it ran |
|---|---|---|
| Lineage | 51 stencils, a few of them durable, with 1.25 MiB tiles, on up to 88 shards. Each halo depends on every cell. | Rehearsal: over 700 tasks replayed |
| Incomplete backups | All recomputable programs | The logs have 155 proposals of one |
| Permission trees, pushed copies | 36 programs whose rounds of 256 tasks read one array and accumulate into another, on up to 106 shards | Rehearsal: over 2,800 permissions relayed and 260 copies pushed |
| Puts in parts | 403 puts of 1 to 21 MiB, 22 of over 64 MiB, and 87 inputs of 1 to 21 MiB | Rehearsal: parts were restored and expired |
| Direct calls to primaries | Long-lived clients that could reach every site | Not counted |
| A blocked write ends a grace period | 357 programs read a named item on up to 95 shards, before and after a put | The logs have 5 such proposals. Two blocked puts returned about 10 s after the power loss of 12 sites, before those restarted. |

The rehearsal ran the same programs on 24 local sites, at commit 90efb44 with a temporary change that logged fault points.
The released daemon does not count these steps.

Not exercised: `neap recover`, machines that never return, memory caps, clock skew and the sandbox.

## Stalls

Operations on small items with a long timeout took 13 ms at the median, 245 ms at p99 and 1.5 s at p99.9. The earlier checks
had two cores for each site and a lighter load, so their figures are not comparable.

| Fault | Longest such operation |
|---|---|
| Single crashes, joins, 30 leaves, an old and an empty disk | 1.1 s |
| 8 pauses and a crash | 2.3 s |
| Partition of 12 sites from 18 only | 0.7 s |
| Partition of 50 sites from 56 | 2.5 s; programs waited for its end |
| One-way partition of 6 sites, for 10 s | 11.3 s; the status reported one unavailable shard throughout |
| Power loss of 12 sites, for 15 s | 15.5 s; the status reported 10 or more unavailable shards |
| Power loss of 100 sites, for 5 s | At most 11 s |

The slowest program, a stencil, took 177 s. Its run spanned all three simultaneous crashes.

## False alarms in the rehearsals

- A forecast differed from `--sequential`. The bundle had an older scenario file than the reference.
- Programs waited for the 3-minute grace period although all sites seemed to have returned. The script had skipped one
  restart, probably because of a reused process id. `neap status` named that site.

## Earlier checks

Both ran on 112 two-core machines with the same kinds of fault, and found no violation.

| Commit | Duration of faults | Operations | Programs | Runs of the forecasts |
|---|---|---|---|---|
| 88d4a1a | 320 s | 308,517 | 12,907 | 23 |
| f40aa6d | 225 s | 204,377 | 8,621 | 16 |

- In both, operations took up to 8 s at the start of a partial partition (12 sites from 36 in the first). The cause was not
  diagnosed. It did not recur in the smaller partition above.
- An audit that declared 16 named items as `Read<T>` saw a nonzero sum in 44 of 55 runs. P2 is for each item, so this is
  allowed. The programming guide now says so, and the audit uses `Write<T>`.
- A put to a named item that a dead recomputable shard had read waited for the 3-minute grace period. It now waits 10 s.

Their preparation found the bugs in [program-end.md](program-end.md) and [partition-stalls.md](partition-stalls.md).
