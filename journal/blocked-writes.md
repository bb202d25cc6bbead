# A write that waits for a dead reader

## Problem

A write to a named item revokes every copy. If both replicas of a recomputable reader stayed down, a `put` waited for the
shard's grace period of 3 minutes, which is three times a client's default timeout. The check on 112 machines found it.

## Options

| Option | Verdict |
|---|---|
| Copies that expire | A lease: P2 would depend on clock rates |
| Tasks read named items with no lasting copy | Not built. No write would ever wait, but each read would cost a round trip to the owner, and a mesh that all sites read would load one catalog shard |
| Void only the copy, and keep the shard | Not built. A shard that returns cannot tell whether it read the copy before or after the write, so its readers must restart anyway |
| A shorter grace period for all | Each partition of that length would restart programs, although nothing waits for them |
| **A blocked write ends the grace period** | Chosen. The copy is voided by the same agreed loss as before, so the argument for P2 is unchanged |

The owner's site proposes the loss, and the leader applies it only if the replicas are still suspect in its own view. Proposing
`AbandonReplica` for both would have needed no new message, but it stays valid after the sites have returned.

## Results

Simulated, 16 sites (`BlockedWrite` in `directed_fault_test`):

| Fault | `put` |
|---|---|
| Both replicas are killed just before it | 11.0 s |
| Both are cut off just before it | 13.0 s |
| Both were cut off a minute earlier | 41 ms; up to 1 s more, by the phase of the check |

Without faults, the cost is one pass over the view's shards a second after a view change. The cost with faults is that a partition
of over 10 s restarts the programs of a shard that blocks a write. With that timeout, 1 of 1,500 fault seeds proposed a loss; 241
restarted a program for any reason. A write still waits for a reader whose replicas left gracefully, since P4 keeps its frames.

## Coverage

Shorter timeouts in the fault simulation did not help: 1 of 3,000 seeds proposed a loss, since a reader, a majority, the item's
owner and a writer must all be on the right sides. A last episode that cuts off a reader's pair raised that to 157 of 3,000.

## Tests that changed

`no_lost_frames` now permits a loss in a seed in which a write timed out in this way. The cluster test demanded that the `put` was
still blocked after 10 s, and named both sites. That check moved to the simulator, at 8 s, and the cluster test demands success
within 120 s instead of 280.
