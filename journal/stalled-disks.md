# Failing over a site whose disk has stalled

## Problem

With the syncs of one of five sites blocked, 9 to 18 of 24 writes timed out after 90 s, and forecasts and `--durable` programs did not end. After SIGKILL of that site, all
writes succeeded within 1.1 s. The site answered every probe, so it stayed active. `neap status` advised `neap recover`.

## Options

| Option | Why not |
|---|---|
| The site exits | It cannot while a thread is in the sync. If both replicas exit, their shard waits for both disks, and a slow disk would cost a restart |
| The site stops answering, like a paused one | It then cannot see whether its partner has done the same. Its clients hang, and nobody learns the cause |
| The site leaves gracefully | A move waits for saved batches, and so for the stalled disk |
| Partners report a replica that acknowledges nothing | They cannot tell a stalled disk from a long queue, or from their own slow link |
| **The site asks to be listed as suspect** | Chosen |

All layers already handle a site that is suspect but running, since a false suspicion produces one. A site applies views before it stores them, so it can route requests with no disk.
The request goes through the leader, which orders it with all other changes, and refuses it unless each of the site's shards has another live, complete replica.

## Not mistaking load for a stall

- The monitor used to time an empty batch through the queue, with a limit of 10 s. A long queue on a working disk exceeded that too. It now counts completed batches, and needs 5 s with none.
- Sites on one host stall together. The leader would apply their requests to a draft at once, and commit it when the disk returns, so a harmless pause would end in failovers.
  It therefore first syncs its own disk, and accepts only a request that is repeated at least 0.7 s after that.
- A stalled leader would never pass that check, so it steps down. The first version did that unconditionally, which left the pool with no leader while all disks were slow.
  It now appends an empty entry first, and steps down only if the other voters commit that within 1 s.

## Results

| Case | Before | After |
|---|---|---|
| Five real sites on one host, one stalled, 24 writes and a forecast; one run each with and without servers | 9 to 18 writes failed, and the forecast did not end | No write failed. Without servers, the longest took 6.8 s and the forecast 8.3 s; with them, the forecast took 10.1 s |
| Four `--durable` programs beside a stalled desktop; one run | 3 or 4 had not ended after 60 s | All ended |
| Simulated, 3 to 8 sites, a leader or a follower (`StalledDisk`) | | 128 writes in sequence end within 11.3 s of the stall, of which 1.3 s are allowed for the writes |
| 700 fault seeds from 34,000,000,000, in which half of the faults are such reports | | No failure of the runtime |

## What failed

- The first test asserted that two stalled sites that share a shard never both withdraw, and failed in 2 of 8 cases. The rule is weaker, and so is the test now: no shard ever lacks a live replica.
- Two of those 700 seeds did not become stable. The fault injector had not ended its own report of a stall when the faults ended; both pass now that it does.

## What remains

- A disk that stalls again and again made its site withdraw and return each time. It now stays suspect for 15 s to two minutes after a repeated stall, unless a shard or a small pool needs it. The delay
  applies only to a site that has withdrawn: in the disk monitor, it would outlast a stall that all sites share, and make them withdraw then.
- A leaving site now withdraws too, once the view shows its leave. A shard whose other replica is already down keeps its stalled site active, with all its other shards.
- A slow link or daemon does not cause a failover.
