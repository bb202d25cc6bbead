# The ring of active backups

## Problem

[The model](active-backups-model.md) showed that active backups beat two runs only if each site repeats the tasks of exactly one other, of about its own capacity. The chain
of `shard_placement` chooses only new backups. After a restart it leaves one site with two primaries and another with none, and it knows no speeds.

## Options

| Option | Copies | Why not |
|---|---|---|
| Sort all sites by speed in each view | 53 GB in the modelled storm | One changed class moves three backups, and the slowest site backs the fastest where the ring closes |
| Take a site out, and insert it beside one of its class | 3 for each site | It stops at runs of two slow sites among fast ones: moving either gains nothing |
| **Exchange the partners of two primaries** | At most 2 for each site | Chosen |

An exchange is made only if it removes a defect (one host, a distant site, one zone) or two classes of difference. The result is not one ring but many cycles, some of
them mutual pairs. An odd site of a class stays between two of another. A survivor of a pair is inserted elsewhere, which costs one more copy.

A class is a third of a doubling of speed times workers. A site keeps its speed class until its estimate is 0.8 classes away, since each change may copy two shards.

## Results

From the placement function alone, with replicas that move at once (`backup_ring_test.cpp`). The night with this ring has not been simulated here.

| Case | Result |
|---|---|
| 200 crashes and restarts among 60 sites, two on each host | One to one and on two hosts after each |
| 76 joins beside 20 sites with 1 GiB each | At most one copy for each join, and none of those 20 |
| 30 of 90 sites turn out half as fast; 30 have twice the workers | At most 60 copies, and at most 4 unequal pairs |
| The same change of speeds with passive backups | No copy |

The ring runs only with `use_active_backups` on the leader, so the default design pays nothing for it.

## What failed

- **An endless loop in the leader.** To get a desktop's backup off a server with no workers, exchanges were allowed to make another shard worse, if less so than the first had been. That
  lowers the sorted list of defects, but a partner may exceed the usual limit of backups. It then pushed out the other shard, which came back by the next exchange. The random churn test hung. Now only a
  shard with no task log gives way, and the passes are bounded.
- **Two shards exchanged their backups in every view.** The ring gathered all shards of a site on one partner, even on its own host, and the balancer moved one off again. The ring now never makes a single shard's backup worse.
  36,000 random steps then reached a fixed point, 2 of them after more than three plans.
