# Independent check on 112 machines

Commit 88d4a1a, from the relocatable archive, with default settings. 112 two-core virtual machines ran one site each, and
another ran the clients. Round trips took 3 ms or more, through tunnels. This was one run of 6 minutes.

The programs, clients and checks were written for this run against the installed package, and are not in the repository.
Only `check_history` was reused. Keys were log-uniform: the busiest received 12% of all operations.

## Faults, within 320 s

| Fault | Sites |
|---|---|
| Join | 8 new ones, after 104 at the start |
| Graceful leave and return | 57, up to 36 at once |
| SIGKILL | 24, up to 12 at once |
| Pause of 3 to 10 s | 15, up to 8 at once |
| Power loss, with unsynced writes dropped | 1, then 12, then 104 at once |
| Return with an old disk; with an empty disk | 2; 2, one of them the first site. One at a time. |
| Partitions of 10 to 14 s | 12 from 36 only; 12 from the rest; 6 one-way; 50 from 62; the clients from 50 |

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| P1 | All 31,880 keys and 1,585 retained results were read back at the end. `list` had exactly the 31,204 keys that existed. | Held |
| P2 | 308,517 operations, 6,013 of them by tasks, were linearizable. 36 failed and 47 had an unknown outcome, all on clients with a 1 s timeout. | Held |
| P3 | The 60 forecasts ran 23 times, and all 660 files equalled `--sequential` each time. 12,907 other programs (421,462 tasks, up to 101 shards) had the expected outcome. 16 balances were exact after 2,644 transfer programs, and summed to 0 in 795 audits. All 447 races were reported. | Held |
| P4 | All 57 leavers exited 0, within about 1 s. All 42 program restarts followed the power loss of 104 sites. | Held |
| P5 | Every site had committed frames since its last start. Work continued without the first site. | Held |
| P6 | Everything finished with no command, no site exited by itself, and no shard stayed under-replicated. All 15 requests to explain a slow program were answered. | Held |
| No write after a program's end | No put was overwritten after 246 cancelled or failed durable programs. | Held |

Operations with a long timeout took 13 ms at the median, 68 ms at p99 and 258 ms at p99.9. The longest, 12.7 s, spanned the
12 s partition of 50 from 62 sites. The power loss of 104 sites, which lasted 6 s, stalled operations for 9 s.

Not exercised: `neap recover`, machines that never return, memory caps, values over 256 KiB, clock skew and the sandbox.

## Anomalies

- Some operations took 5 to 8 s at the start of the partial partition, against 2 s on 12 local sites. The cause was not
  diagnosed. One operation may cross several broken links, each of which is detected separately.
- In a local rehearsal, an audit that declared 16 named items as `Read<T>` saw a nonzero sum in 44 of 55 runs. P2 is for
  each item, so this is allowed, but the programming guide did not say so. It does now, and the audit uses `Write<T>`.
- If both replicas of a recomputable shard stay down, a put to a named item that it has read waits for the 3-minute grace
  period. The recovery guide mentioned neither the wait nor the period. It does now; the wait remains.

The preparation found the bugs in [program-end.md](program-end.md) and [partition-stalls.md](partition-stalls.md).

## Repeat at commit f40aa6d

After two membership fixes, the same check ran for 225 s on 112 separate machines: 8 joins, 47 leaves, 24 kills, 8 pauses, power
loss on 12 and then 104 sites, 2 old and 2 empty disks, and 5 partitions. All 204,377 operations were linearizable, and all 8,621
programs and 16 runs of the forecasts had the expected outcome. The stall of 8 s under a partial partition recurred.
