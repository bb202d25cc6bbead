# Fault simulation of whole clusters

## Problem

Each layer had its own random test, but nothing combined programs, clients and overlapping faults on whole sites. The
dataflow test injected one fault at a time and waited for a stable cluster in between.

## Decisions

- **A process for each seed.** Assertions abort, and some injected defects loop for ever. A fork isolates both, and gives
  the CPU time of each seed. The first version took 80 ms a seed; fault bursts and larger clusters raised that to about
  95 ms. No optimization of the product was needed.
- **Checks read replicas and simulated disks**, not the layers' own counters. `two_holders` compares the acknowledged
  position with the copies that the newest view names, which also catches a proposed backup that is ignored.
- **Task operations in the history.** A frame may run several times, and only the committed run may count. A wrapper around
  the executor adds an output with the run's number, so the program's published output names the committed runs.
- **Defect switches.** Options: a run-time flag (it would ship); a second build of every layer (doubles the build); text
  patches applied by CMake (any nearby edit breaks them); a macro, with only its sources recompiled and linked ahead of the
  archives. The last was chosen.
- **Aiming at fault points.** A probability for each event would hit little but `batch_saved`. Each name is selected with
  equal probability and gets a countdown. With one budget for all names, `revocation.relayed` got 7 faults in 20,000 seeds.
  A budget for each name prefix, higher probabilities and more hot items in large clusters together gave 15 in 6,000.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| Depth marks on a named item outlived their program if they were in flight, or at an owner that took no part. They grew with each durable program. | `no_leak`, 17 of the first 300 seeds | Drop the marks of ended programs on arrival, and tell the owners of named items of each end |
| A copy that was granted after a cancellation stayed cached | `no_leak`, 15 of 3,000 seeds | Evict it if the shard has no attempt left |
| A removal whose reply was lost was repeated, and failed with "no program has the id" | `progress`, 6 of 20,000 seeds | Answer from the tombstone |
| A site that was stopped during its join reported a completed leave, and then became a voter. If it stayed away, the next cold start waited for it for ever. | `progress`, 2 of 18,000 seeds, once sites that had left were allowed to stay away | Complete the join, then leave |

The first fix for the last bug made the leaver ignore all messages. The directed test still failed: the leader picks its
learner from the draft of the admitting view, so the site had qualified as a voter before it was stopped.

Each directed regression test was run with its fix undone. Two of the four passed at first: the marks leak needs items that
move while a program ends, and the join race needs a round trip longer than a process's exit. All four now fail.

Seed 7031619 failed `progress`: one of four voters was destroyed as the other three began to leave. The leader removed a
leaving voter before the dead one was suspect, so the restart needed the dead one. It first looked like a deadlock of three
running voters, because the last view listed the destroyed site as active. The leader now probes the voters before it
removes a live one or records one as offline, and removes suspect voters before offline ones. The seed exceeds the
supervisor's own rule that no process ends during a disk loss: `is_stable` missed a leave that was scheduled but not begun.

## Where the test was wrong

- **An old disk of the sole voter** made two different views with one number in 3 of 20,000 seeds (one was traced). Nothing
  can outvote a sole voter, so such disks were excluded at first. They are back: see sole-voter.md.
- **Two range writes of equal depth** were expected to fail in every run, but passed in 3 of 20,000 seeds. A deeper write
  had replaced one before the two were merged, and the output was the same in either order, as promised. The oracle now
  tries every order of equal depths, and demands a failure if their outputs differ.
- **A write of unknown outcome** arrived after the final delete, and looked like a leaked item. It is now read into the
  history and deleted again.

## Weak spots that injected defects showed

Recovery from one old disk was never caught by `linearizability` in 600 seeds: a lost write to a busy key is masked by the
next write. After keys that are written once were added, 2 of 1,000 seeds caught it that way, and 15 failed otherwise.

## The linearizability checker

A comparison with exhaustive search on 30,000 small histories found two false alarms in its pruning. Both came from hiding
an unread write just before another write: a later delete can make that write necessary again. The search also did not
finish a history with 12 concurrent operations, because it alternated writes and deletes of unknown outcome without using
them. It now applies one only together with the operation that needs it, and takes about 1 ms an operation there.

## A replaced primary can receive answers to its successor

Seed 9024545 aborted a site. A catalog shard had failed over, and its new primary asked a work shard to stop. That shard's site
had an older view, and sent the answer to the old primary, which still ran and asserted that it had asked. The old primary can
save nothing, so no answer was wrong, but the abort is a further crash. The first fix made `handle_stopped` ignore such an
answer, which left the assertions on grants, releases and transfers reachable. [channel-view-fence.md](channel-view-fence.md)
has the general fix.

## Runs of 100,000 fresh seeds

| First seed | Failures | State |
|---|---|---|
| 7,000,000 | 7014931, 7031619, 7044309 | Fixed; see [sole-voter.md](sole-voter.md) |
| 9,000,000 | 9024545, 9097029 | Fixed, as above |
| 11,000,000, at commit e6c5aed | 11002120, 11049640 | No trace of the cluster is left, which is now a stated limit; see [sole-voter.md](sole-voter.md) |
| | 11079975 | Fixed. A durable shard obtained a named item after the test's last delete and kept it, as it kept every item until the next write. A shard with no program now returns its items |
| 50,000,000, at commit 34d4866 | None | |
| 51,000,000, at commit ee9e7e5 | None | |
| 53,000,000, with the code of 3f3df48 | None | |
| 54,000,000, at commit 84f8986 | None | |

[fault-point-counts.md](fault-point-counts.md) has the last run's fault points.

## A protocol that the seeds missed

`replication.values_fetched` was reached in 1 of 5,000 seeds: it needs a suspect backup that returns with its memory, and a crash of
the primary while the next backup is incomplete. A leave followed by a crash never reached it, since a leaver's successor is complete.
The fault `pause_and_primary_crash` waits for that view. With it as half of all faults, 16 of 3,000 seeds fetched values, and none failed.

The new fault changed every seed, and `InjectedDefect.skipped_named_invalidation` then failed. It had passed by luck: assertions ended
1,162 of 4,000 runs before their history was checked, and no other run showed a stale read. The defect now also gets past those
assertions, and 54 of 500 seeds fail `linearizability`. The rarest other defect, `forgotten_outcome`, shows in 6 of 2,000.
