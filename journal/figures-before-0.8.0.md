# The figures that were published before 0.8.0

This was docs/performance.md. It had grown by a section for each series of runs, of commits from before 0.1.0 to 0.5.0, so
it no longer said how fast the product is. It is kept as it was, and three corrections apply:

- **Spare cores.** The sections "The night with spare cores", "At scale" and "Against Ray, Dask and MPI" do not count the cores
  on which the daemons ran. On six cores with none spare, 0.7.0 needed stencil tasks of 0.65 ms for half efficiency, not 0.24 ms. It reached
  58% at 1 ms, not 81%, and 79% at 10 ms, not 90%. Those versions also differ, so the spare cores may not be the whole difference.
- **Misaligned baselines.** The sequential time of `cholesky` was about 1.5 times too long, and the kernel time of `hot-items` twice
  ([time-table.md](time-table.md#baselines)). The latter changes an efficiency only with tasks of some microseconds, and no rate.
- **No verification.** Every forecast here ran once. The default runs it twice.

## Conditions

Replication, TLS and the sandbox are on, and all settings are defaults, except that **forecasts were measured without
[verification](../docs/audits.md#verification)**, as with `--no-verify`. With it, the default, a night takes about twice as long.
The current release is [slower than these figures](cost-of-fixes.md). Rain that changes between multiples of five minutes from a forecast's start takes 2 to 4.6 times the CPU time.
[benchmarks.md](../docs/benchmarks.md) defines the workloads and
efficiency. The first section, "1,000 sites" and "Other programs" name their versions. In the others, unless a row says otherwise, a figure is one run of
`neap bench` at commit `6f6cb24`, before release 0.1.0, and its answer was correct.

A site's *daemon* is its process that schedules, replicates and communicates; its *workers* run the tasks. Unless a section says
otherwise, *separate machines* are virtual machines of seven AMD EPYC cores, with four one-worker sites each. The three spare
cores, which the efficiency does not count, serve the daemons
and a network tunnel, which gave a site 45 to 60 MB/s with a round trip of about 2 ms. Their speeds differ by a factor of up to 2.
*One host* has 32 such cores. Neap uses the system's OpenSSL key exchange, which was P-384 here.

## The night with no spare cores

On a desktop, the daemon shares the workers' cores. These runs of `night --eighth --sites 52` at commit `33f7d40` had one site on each of 52
separate machines, with one further core for the tunnel except on the one-core machines. The work is all 60 catchments (303 million
cells, about 5 GB of live state) with one member each, during the night's join storm, crashes and drain. It has 40,000 simulated seconds and
over 3 million tasks, or 14,700 and 1 million on one core. Nothing was tuned on these seeds. [bench/reports](../bench/reports) has the full reports.

| Workers | Seed | Makespan | Efficiency | Target | Workers busy | Task time | Daemon CPU | Sent | Updates a second |
|---|---|---|---|---|---|---|---|---|---|
| 7 | 11 | 335 s | **56%** | 75%: **missed** | 79% | 1.42 | 10% | 4.8 MB | 50.8 billion |
| 7 | 12 | 324 s | **60%** | 75%: **missed** | 79% | 1.33 | 9% | 4.8 MB | 50.5 billion |
| 7 | 11 | 324 s | **57%** | 75%: **missed** | 82% | 1.43 | 10% | 5.1 MB | 52.6 billion |
| 4 | 11 | 507 s | **63%** | 80%: **missed** | 88% | 1.40 | 12% | 5.8 MB | 33.6 billion |
| 4 | 12 | 491 s | **65%** | 80%: **missed** | 87% | 1.33 | 11% | 5.6 MB | 33.4 billion |
| 1, on one core and 4 GiB | 11 | 1,132 s | **34%** | 65%: **missed** | 78% | 2.30 | 38% | 21.2 MB | 4.5 billion |

Task time, daemon CPU and bytes sent are for each second of the sequential program. They miss their targets of 1.12, 4% (10% on one core) and 4 MB.
The runs of one pool had the same machines.

The runs used `--allow-unverified`, so their reports say `"correct": false`, and their update counts are from the run itself.
The references were computed at the same time, by the sequential program or, for the largest members, by `--local`. The digests of all 60
forecasts of each run match them.

The time goes to:

- **Task time beyond the sequential time**, 20 to 25% of the core time with several workers. Halos and checksums make a task 1.12 times as long. Most of the
  rest is probably the daemon's and the network's use of the same cores.
- **Idle workers**, about 20% with seven and 12% with four. The daemon runs in part of that time. A large member stalls when one of its sites
  transfers tiles, leaves or crashes, and near the end few small members are left to fill those waits.
- **On one core**, the daemon and the tunnel take about a third of the machine. The 28 sites that remain after the drain also
  [spill](../docs/memory.md#spilling): they evicted 213 GB.

With seven workers, the benchmark crashes one of the 52 sites about every 21 s, which is over ten times a site's crash rate in the full night.
In five of the six runs, one to three sites with no injected fault were [suspended](../docs/retries.md) for a while. The slowest leaver of each run had a runnable
worker for 1.6 to 5 s, against a target of 0.5 s. That includes workers that had been killed: they run no more of their task, but stay
runnable until a busy machine gives them the CPU time to exit.

## The night with power cuts and faulty machines

Three pools of 52 separate machines each ran `night --eighth --sites 52 --workers 4 --seed 1` once, at commit `496f846`, with the
night's joins, crashes and drain, and with debug logging. They ran at the same time and so on different machines, whose sequential
times differ by up to 4%. Neither that nor the variation between runs is separated from the time lost.

| Run | Makespan | Time lost | Efficiency |
|---|---|---|---|
| [Undisturbed](../bench/reports/eighth-4-workers-496f846.json) | 595 s | | 54.5% |
| [Two power cuts](../bench/reports/eighth-power-loss-496f846.json) | 607 s | 12 s | 52.7% |
| [Five faulty machines](../bench/reports/eighth-faulty-sites-496f846.json) | 680 s | 85 s | 47.3%, or 53.8% of the capacity that the faults left |

The digests of all 60 forecasts are equal among the runs. 39 have a reference from a single machine, and match it. Since the others
have none, the reports say `"correct": false`.

- **A power cut** killed the processes without closing their connections, dropped their unsynced writes, and lasted 9 s. At 241 s it
  hit five machines: 33 of 58 running programs rolled back, and lost at most 33 s of progress. At 331 s it hit all 28 that the drain
  had left: all 56 rolled back, and lost at most 44 s.
- **The faulty machines** took 12% of the pool's capacity. One killed its workers and one stopped them, and both were
  [suspended](../docs/retries.md#suspension) for growing periods. Three ran at a tenth of the speed. They mostly held few tiles or none, and
  one of them was also suspended.

In each disturbed run, one healthy site was suspended as slow for 15 s.

## The night with spare cores

The full night is `night --sites 420 --tasks 8000000 --data-mib 38147`: 8.18 million tasks on 105 separate machines, while 400
sites join, 200 leave and one crashes every 30 s. Every output file equalled the sequential driver's.

| Night | Makespan | Efficiency | Other task time | Idle | Useful updates a second | Target |
|---|---|---|---|---|---|---|
| Full, commit `243af33` | 426 s | 69.8% | 20% | 10% | 95 billion | 70% in 300 s: **missed** |
| Full, with a scheduling rule that has been removed | 460 s | 69.2% | 20% | 11% | 88 billion | |
| `--sites 40 --tasks 80000 --task-ms 100 --data-mib 3815` | 395 s | 69% | 20% | 11% | 9.1 billion | 90%: **missed** |

These efficiencies overstate what desktops give. The full night counts 420 of the machines' 735 cores, and its daemons ran on
the others. Their CPU time was not recorded. At the 14 to 20% of sequential time that they took in the runs above, counting it
would lower 69.8% to between 61 and 64%. The night's 40 GB are a nominal size; at most about 32 GB were live.

At efficiency 1, this schedule and these machines would need 274 s. The rest goes to:

- **Tasks**, which take 1.29 times their sequential time. Halo cells, halo packing and small pages explain a factor of 1.10, and
  interrupts about 1.04. The remainder is not explained; the daemons and the tunnel may slow the workers' hyperthreads.
- **The tail**, two fifths of the idle time. A crash in the last minute delays one member by its replay, and then the last outputs
  pass through the client's one link.
- **The join storm**, a fifth of the idle time. Uploading the terrain takes about 20 s.

On one host with no spare cores, two earlier commits each alternated three times with a later one: `b180509` and `4d94a15`. Every run was correct.

| Workload | Earlier commit | Its makespan | Later makespan | Daemon CPU time |
|---|---|---|---|---|
| [`bench/baseline.py --seed 1`](baseline.md) | `12371b6` | 43 to 45 s | 28 to 29 s | From 398 to 420 s down to 58 to 63 s |
| `night --sites 8 --workers 4 --duration 10 --link-mbit 1000 --link-rtt-ms 2 --seed 22` | `de6f2c5` | 37 to 41 s | 33 to 38 s | From 59 to 65 s down to 44 to 52 s |

The baseline has the same scenarios and about as many cell updates, but an older flood model, no integrity checks and 19 times as many
tasks. Commit `de6f2c5` has today's flood model and integrity checks with the scheduler of release 0.1.0. The nights do equal work, but
the host's speed varied by more than their makespans differ.

In cache, the kernel did 1,005 million cell updates a second with AVX-512
and 535 million with AVX2 (commit `84f8986`), against targets of 600 and 350.

## At scale

*Steady* efficiency leaves out a run's start and tail, of about a second each.

| Run on separate machines | Result | Target |
|---|---|---|
| `stencil --sites 100 --task-ms 1000 --duration 200` | 99.8% steady, 99.3% in all | 98% at 420 sites: met at 100 |
| `stencil --sites 420 --task-ms 100 --duration 40` | 96% steady, 94% in all | 95%: met |
| `stencil --sites 420 --duration 30` | 85% steady, 81% in all | 90%: **missed** |
| `fork-join --sites 100 --duration 20` | 97% steady, 95% in all | |
| `stencil --sites 1000 --duration 20` | 83% steady, against 79% and 87% in two runs of 100 sites | 95% of that: met when steady; 93% of the better run in all |
| `join-storm --sites 420` | 95% of newcomers commit within 0.8 s (2.1 s in the night) | 2 s: met, but **missed** in the night |
| | 83% efficiency inside the storm | 85%: **missed** |
| The same with `--duration 20 --all-at-once --crash-interval 8` | 1.3 s; 36% in the 5 s after the joins | 2 s: met; 85%: **missed** |
| `sealed-input --sites 400 --duration 3` | 256 MiB reaches all sites in 9.9 s, about twice one transfer through the tunnel | 3 times: met; 4.6 times one at 1 Gbit/s |
| `drain --sites 420 --duration 50 --data-mib 512 --crash-interval 20` | Workers stop within 0.03 s; 84% efficiency inside the drain | 0.5 s: met; 85%: **missed** |
| | 10 of 200 leaves are late at 1 Gbit/s; the longest takes 32 s with 546 MB | None late: **missed** |
| `drain --sites 420 --duration 15 --data-mib 512 --all-at-once` | 64%; 10 late, and 95% take under 2.2 s | **Missed** |
| `hot-items --sites 300 --duration 8` | 66% efficiency, and 68% with `write-range` | 85%: **missed** |
| `crash --sites 420 --duration 30 --crash-interval 10` | Longest stall: 0.5 s for a kill, 3.3 s for a freeze (11 s and 10 s in the night) | 1 s: met, but **missed** in the night; 3 s: **missed** |
| | 82% steady, which is 4 points below the stencil | 5 points: met |
| All of the above | The busiest site has at most 6.3 times the median of messages | 10: met |
| `idle --sites 1000 --duration 10` | Medians: 19 MiB, 0.28% of a core, and 390 B/s before TLS and TCP | 30 MiB and 2 KB/s: met; 0.2%: **missed** |
| | The busiest site has 574 messages a second, 61 times the median | 10: **missed** |
| `items --sites 5`, one site a machine, three runs | p99 of 38 to 60 ms for `get` and 53 to 75 ms for `put`; 64 MiB at 250 to 690 Mbit/s | **Missed** through the tunnel |

| Hot-item updates a second, by writers | 75 | 150 | 300 | 600 | Target |
|---|---|---|---|---|---|
| `--variant accumulate --duration 8` | 5,246 | 10,259 | 19,646 | 34,230 | Rises: met |
| `--variant write-range --duration 8` | 5,469 | 10,718 | 20,303 | 37,744 | Rises: met |
| `--variant update --tasks 38400` | 3,056 | | 3,081 | 4,064 | Never falls: met |
| `--variant write --tasks 38400` | 3,022 | | 2,419 | | Never falls: **missed** |

An `update` or `write` carries 32 KiB to the owner, which therefore has up to 36 times the median of messages. A link of 1 Gbit/s
would allow 3,815 a second.

![Busy and online sites during the join storm](join-storm.svg)
![Busy and online sites during the drain](drain.svg)
![Hot-item updates a second against writers](hot-items.svg)

Known bottlenecks:

- On these machines, a 10 ms stencil task takes 13% longer than in the sequential program. Pinning the processes did not help.
- After a crash, a site recomputes the tasks since its last flush. `--frequent-flushes` shortens that.
- A leaver's recent task outputs cross two links in turn when its backup leaves too.
- A hot-item round waits for its slowest site, and then for two levels of merges and two of copies.

| Run on one host | Result | Target |
|---|---|---|
| `fork-join --task-ms 0 --sites 6`, 8 and 80 million tasks, three runs | Median peak of 19 and 22 MiB for a site | No growth: **missed** |
| `items --sites 5 --link-mbit 1000 --link-rtt-ms 2`, three runs | p99 of 7.1 to 7.3 ms for `get` and 9.9 to 11.1 ms for `put` | 8 ms: met; plus an fsync, which was not timed |
| | 64 MiB at 892 to 904 Mbit/s for `get`, and 935 to 959 for `put` | 800: met |
| `hot-items --sites 16 --task-ms 0 --round-tasks 8192 --tasks 5000000`, three runs | 1.4 to 1.7 million updates a second | |
| The examples `wavefront`, `shuffle` and `pipeline` on 8 sites ([method](other-shapes.md)) | Medians of 1.2 s for `wavefront` and 1.3 s for `pipeline`; best of three for `shuffle`, on a later commit: 1.3 to 1.5 s | |
| 40 GB of items on 20 sites with `--memory 7G`, and a kill ([method](memory-cap.md)) | Peak of 3,587 MiB for a site | Under the cap: met |

## A full drain

`tests/chaos/run_drain.py DIR --holders 14 --rings 6 --forecasts 2 --steps 40` runs 420 sites on one host, with emulated links of 1 Gbit/s. They have
2 GB of state: 1.4 GB in idle programs, 0.6 GB in running stencils, and two verified forecasts. First 200 sites leave within 30 s, and then all but
five always-on servers. These are single runs of development builds after 0.5.0. Other work left them only a few cores, which bound the times at 1 Gbit/s.

| Run | Longest leave of each phase | Most bytes that a site received in each | Outcome |
|---|---|---|---|
| Seed 2 | 53 s; 236 s | 0.4 GB; 4.1 GB | No loss or rollback |
| Seed 1, without the servers' higher CPU priority | 77 s; 64 s | 0.3 GB; 3.2 GB | No loss or rollback |
| Seed 2 likewise, with about three cores for all daemons | 293 s; not finished | | **Failed**: all 200 leavers exited without a handover |
| 100 sites at 50 Mbit/s, which stands for 40 GB at 1 Gbit/s | 96 s; over 300 s | 0.6 GB; 2.0 GB | **Failed**: three leavers were killed, and programs rolled back |
| The same with ten servers | 82 s; 230 s | 0.5 GB; 1.5 GB | No loss or rollback |

With 40 GB, the first phase would fit into five minutes: its busiest link would carry 5 to 8 GB, in about a minute. **The second would not fit with five
servers**, whose links would each carry 40 to 80 GB, in 5 to 11 minutes. Plan at least one always-on site for each 2 GB of state that remains when the last desktops leave.

## 1,000 sites on 16 machines

Each of 16 separate machines with eight cores ran 62 or 63 one-worker sites. Daemons and the tunnel shared the 128 counted cores.
These are single runs of development builds of 0.3.0 that also counted messages by type, with `--sites 1000 --link-mbit 1000
--link-rtt-ms 2`. Every answer was correct, except that two of the night's 60 forecasts had no reference and were not
checked. All **miss** the target of 65%.

| Workload | Release 0.1.0 | Efficiency | Makespan | Daemon CPU, of useful time | Sent |
|---|---|---|---|---|---|
| `night --tasks 800000 --data-mib 4000` | 29% | **39%** | 196 s | 46% | 74 GB |
| `join-storm --duration 30 --data-mib 32 --crash-interval 10` | Unfinished at 140 s | **31%** | 93 s | 101% | 69 GB |
| `drain --duration 30 --data-mib 64 --crash-interval 10` | 26% | **27%** | 111 s | 113% | 81 GB |
| `hot-items --duration 20 --crash-interval 10` | 35% | **35%** | 58 s | 86% | 24 GB |

- The night has no late leave, and at most 460 tasks run at once. In its second half, the largest forecasts leave a third or more of the cores without a task.
- In the storm, throughput still falls as sites join, from 6,000 to 4,000 tasks a second (0.1.0: to 1,500). 95% of newcomers commit
  within 2.7 s, against a target of 2 s.
- In the drain, 146 of 476 leaves are late (0.1.0: 451).
- The busiest site has 16 to 29 times the median of all messages.
- In the last three workloads, a task causes 19 to 28 network messages, which take about as much CPU time as it does. In the stencil, most neighbouring tiles seem to
  end up on different sites, and each crash stalls a region.

| `hot-items --task-ms 0` on the same machines and links, updates a second | 16 sites | 17 sites |
|---|---|---|
| `--round-tasks 8192 --tasks 4000000`: every site runs 5 to 9% of the tasks | 397,000 | 485,000 |
| `--tasks 300000`: a round of 32 for each site is too short to share, and one site runs 98% or more | 99,000 | 103,000 |

## Other programs

The six [examples](../docs/benchmarks.md#examples), untuned, on 64 one-core sites: `neap bench example --variant NAME --sites 64 --confine`, with
`--duration 2.5` for the shuffle and the pipeline. The target is 70%, or 80% of the roofline. **All miss it on separate machines.**

| Example | Roofline | Simulated | Separate machines | Task time | Daemon CPU | Sent | The same machines at `9e2c504` |
|---|---|---|---|---|---|---|---|
| `river` | 100% | 89% | 54% | 1.56 | 19% | 3.8 GB | 48% |
| `wavefront` | 91% | 57% | 33% | 1.44 | 23% | 1.1 GB | 36% |
| `kmeans` | 99% | 79% | 32% | 1.30 | 27% | 3.0 GB | 19% |
| `pipeline` | 100% | 85% | 26% | 1.98 | 33% | 1.4 GB | 21% |
| `shuffle` | 100% | 52% | 22% | 2.00 | 84% | 12.9 GB | 20% |
| `cholesky` | 100% | 23% | Under half done at a timeout of 40 s | | | 55 GB | Not run |

Each figure is one run, at about commit `6c5fbb4`, and every finished run was correct. The Cholesky run is from about `543c762`.
`9e2c504` schedules as release 0.2.0 does. Task time and daemon CPU are for each second of the sequential program.

The simulation has office links, equal speeds and 10 µs for each message, and no cost for checksums in the workers. The machines were
virtual, with a client of its own. Their one core also ran a network tunnel, their speeds differed by a factor of over 2, and the
hypervisor took 2 to 10% of their time. The runs last 9 to 17 s, so their start and tail count. Known bottlenecks:

- A barrier waits for the slowest site, and a slow site keeps its last frames.
- Plans do not consider what anchors read, and a site also sends the large items that it reads to its backup. So Cholesky is bound by the links.
- A wavefront's new anchors start on their neighbour's site, and spread only with the next plan.

## Against Ray, Dask and MPI

One host ran 16 workers on 20 cores, over loopback, with `bench/peers/compare.py --duration-s 3 --repetitions 3`. The systems
alternated. Figures are medians, with Neap's range; other work disturbed the host during its first stencil runs. The peers are
Ray 2.54, Dask 2026.8 and MPICH 5.0. Neap's times include submission and tile creation, and no peer replicates writes.

| Measure | Neap | Ray | Dask | MPI | Target |
|---|---|---|---|---|---|
| Empty tasks a second, all created by one parent | 38,000 to 95,000 on two sites, in separate runs | 6,333 | 4,484 | | 200 times: **missed** |
| Empty tasks a second in a fused tree | 42 million (39 to 46) | Not run | Not run | | |
| Shortest stencil task at half efficiency | 0.24 ms (0.24 to 0.35) | 10.2 ms | 7.2 ms | Below the range | 1/20 of Dask: met |
| Stencil efficiency at 1 ms | 81% (74 to 84) | 8% | 12% | 94% | 80%: met |
| At 10 ms | 90% (74 to 93) | 50% | 59% | 95% | 96%: **missed** |
| At 100 ms | 98% (75 to 99) | 92% | 96% | 98% | 99%: **missed** |
| Hot-item updates a second; the peers use an actor | 349,000 (268,000 to 355,000) | 3,534 | 1,551 | | 100 times: **missed**, at 99 |
| The peers sum each writer's 32 updates in one task | 304,000 (207,000 to 329,000) | 21,300 | 14,500 | 558,000 | **Missed**: 14 times Ray, and slower than MPI |
| Time lost to a killed site | 0.08 s (0.05 to 0.16) | 0.49 s | 0.52 s | Aborts | 0.1 s: met |

Empty tasks and hot-item updates run as [fused tasks](../docs/architecture.md#the-path-of-a-frame): each is a call of its microthread, but
only net effects reach the site. The tree is another graph than the peers ran, so its rate does not compare with theirs.
At 10 ms, the start and the tail cost about 70 ms each. One site feeds about nine workers with
1 ms stencil tasks.

Later runs of Neap alone, on an idle host: the range of three alternating runs, all correct.

| `neap bench` | Release 0.2.0 | Commit `0ae16f7` | Target |
|---|---|---|---|
| `flat-bag --sites 16 --task-ms 0 --tasks 1000000`, tasks a second | | 556,000 to 579,000 | 1.27 million: **missed** |
| `stencil --sites 16 --task-ms 0.2 --duration 1` | 50 to 55% | 56 to 57% | 50% at 0.12 ms: not run |
| `stencil --sites 16 --task-ms 1 --duration 2` | 82 to 83% | 81 to 83% | 89%: **missed** |
| `stencil --sites 16 --task-ms 10 --duration 3` | 92 to 93% | 90 to 91% | 92%: **missed** |
| `stencil --sites 2 --workers 15 --task-ms 1 --duration 2` | 50 to 51% | 54 to 59% | 85%: **missed** |

These runs could use all 32 cores, so the daemons of 16 sites had spare ones. At 10 ms, a run takes about 0.1 s longer than in
0.2.0. Its tasks take the same time, and the cause of the additional idle time is not known.
