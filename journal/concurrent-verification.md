# Running the two verification runs at the same time

## The problem

The full night took 463 s by default, where two executions need 195 s. The two runs of a forecast were successive attempts of one
coordinator, each confined to one of two fixed halves of the pool. The largest forecast took about 125 s to go from 47 to 53%, and ran alone
on half of the pool for its last 30 s. A lone forecast that could fill the pool took four times its unverified time. Twelve bugs came from
one coordinator playing both runs.

## Two programs, or two runs under one record

| Option | Verdict |
|---|---|
| Two child programs with their own ids | Inputs, modules, homes and manifests are all keyed by the program's id. A child would need copies of the inputs, or would read them from a parent that relocates independently. The comparison would become a protocol between catalog shards. |
| One attempt with two entry frames | Termination, checkpoints and rollback would stay unchanged. But a shard must then never hold frames of both runs, and a failover moves a shard to any site. A loss in one run would also roll back the other. |
| **Two run coordinators under one record** | Chosen. Two bits of the attempt's number name the run, so work shards needed three lines. Inputs, the archive, the home and the result stay single. |

The price was to split the checkpointer. Each run has its own schedule, checkpoint and rollback, and one manifest names both checkpoints. The runs
take turns, since manifests need one order. `min_checkpoint_number` used to void older *checkpoints*; it now voids older *manifests*,
because a valid manifest can name an old checkpoint of the other run.

## Dividing the sites

A site that has computed for one run is lost to the other, and the coordinator learns of that a report later. So a site cannot change sides
once it is admitted, and balance must be decided before use.

| Option | Why not |
|---|---|
| One split of the ids for all programs | The halves are two separate pools, and the night ends with the smaller. With 220 random sites after the drain, that has about 5% less than half (calculated). |
| A list of sites for each run | Every join costs a message to each shard of each program, and each list has 210 ids. |
| Ids alone, in any pool | Four sites that join would fall on one side once in eight times. |

Chosen: each program cuts the ring of ids at its own random point, so every site serves one run of every program. Single sites are then moved
until the workers are even, the always-on ones first. In a pool of up to 64 sites, a newcomer is admitted only by the coordinator. Above that, its id decides.

A spare site in a pool of three would save a restart when a run loses its only site. It was rejected, since two programs would then always share one site
and leave a third of the pool idle.

## What got worse

- **Three equal sites give a lone forecast three times its unverified time.** No two disjoint sets can do better.
- A run that loses all its sites used to move to the other half for free if it was the first. Now the other run has usually used that half, so a third run is needed.
  The first version restarted the other run at once, which is faster but discards work at a graceful leave, against P4. Now only a suspension does that.
- A slow site that is the only one of its run is found after 11 s, as before. That is now a fifth of a 50 s program, which used to take 100 s.
- An overlap, from a retry on the other half, repeats both runs instead of one.

## Defects that fault tests found afterwards

All three were found in simulation, and are fixed.

- A run whose only site was slow got other sites only if *every* site that did not work was suspended. One crashed desktop thus made it wait for the
  end of the other run: 1.70 times the time of two healthy sites, in 4 of 6 seeds. One suspended site of that run now suffices, and all six are under 1.1.
- A shard recognizes the entry site by the entry task's audit. After a failover in a pool of two, a run could continue in another shard with no required
  audits, in 10 of 20 seeds of `EntrySiteAudit`. The only site of a run now always has them. A run with several sites could still lose them in this way, until
  the entry site [travelled with the attempt](active-backup-verification.md#two-gaps-of-two-runs).
- After an outage, two right results could share a site, and so confirm nothing. The last pair then avoided healthy sites, and one faulty site failed the program,
  in 3 of about 160 seeds of `VerifiedOutage.LeavesAWrongSiteOutvoted` (93, 102 and 158). It now avoids the sites that all dissenting runs have in common.

## Measurements

**Simulated**, one run each, at the commits before and after this change: `simulate_night --seed 41 --round-stride 4 --verify`, which has 52 sites and the night's churn.

| | In sequence | At the same time |
|---|---|---|
| Makespan | 448 s | **376 s** |
| Idle cores; awaiting tokens; with no frame | 16.3; 4.2; 10.5% | 3.3; 0.2; 2.2% |
| Task time in parallel loops | 23% | 7% |
| Workers; daemons, for each sequential second and execution | 1.33; 0.136 | 1.32; 0.138 |
| Bytes sent; of which flushes | 290; 126 GB | 301; 170 GB |
| Peak bytes held | 12.3 GB | 26.4 GB |
| Median time of a forecast's result | 270 s | 368 s |

The idle time is gone, and what remains is the cost of each task. Two figures got worse. All runs of all forecasts now hold their state at once, which doubles it. And
forecasts with one deadline share the cores evenly, so they all end late. Starting no more members than fill the pool addresses both.

One forecast that can fill the pool:

| | Unverified | In sequence | At the same time |
|---|---|---|---|
| **Simulated**, `simulate_night member --sites 8 --no-churn --round-stride 3`, one run each | 63.0 s before; 61.3 s after | 228 s, or 3.6 times | 118 s, or **1.9 times** |
| **One host**, shared and noisy, `neap bench member --sites 4 --workers 1 --data-mib 60 --length 1200 --link-mbit 1000 --link-rtt-ms 2`, twice alternately with 0.7.0, all outputs correct | 9.9 and 9.9 s before; 11.0 and 8.4 s after | 30.8 and 26.6 s, or 3.1 and 2.7 times | 16.7 and 15.8 s, or **1.5 and 1.9 times** |

The ratio is under 2 because a run on half of the sites sends fewer halos, and the upload is shared. The newer build on one host also had fewer required audits and flushes.

A simulated night on 105 sites (`--seed 7 --sites 105 --members 1 --round-stride 8 --verify`) grows past the 64 sites from which ids decide. Through its joins, crashes and drain,
its 60 forecasts started 120 attempts, so no two runs shared a site. It has not run on 420 sites.
