# Results had two copies while the status showed no under-replicated shard

**Found by** one failure of `test_collect_after_a_recovery_needs_only_the_attempt_item`, on an overloaded host.

**Symptom.** Two of five sites were paused and resumed. Three seconds later another pair was paused, and then killed. 120 s after `neap recover`, `neap programs` did not list exactly the 90 programs.

**Cause.** A result is on the two replicas of its catalog shard, and in a file on a third site. A failover or a move can make that third site a replica, and the former replica
then deletes its copy. The shard replaced such files one second after the view change at the earliest. Meanwhile two sites held all copies, and `under_replicated_shard_count` was 0.
No fault is needed for that: a graceful leave moves shards too. That failure left no data to examine, so this is the cause that reproduces its symptom.

In simulation, with 90 results on five sites, two sites were lost as soon as the cluster was stable and the count was 0:

| Before the loss | Pairs that lost results, of 6 | Results lost |
|---|---|---|
| One site is paused until it is suspect | 2 | 3 and 1 |
| One site joins and one leaves | 3 | 11, 5 and 1 |
| One site is paused for 3 s | 0 | |

The last row was the first guess at a test. It passes, since the repair is over by then.

**Fix.**

- A catalog shard counts as under-replicated while one of its results waits for a third copy. It does not if no site accepted that copy, for example for lack of disk space, since `neap cluster up` would then wait for ever.
- The copy avoids the shard's target sites as well as its replicas, so it moves while the new replica is still catching up.
- The repair starts at once when a site is added to the replicas or targets. Other view changes keep the delay of one second, since a holder may be absent only briefly.

**Rejected.** Three files for each result would make the replicas irrelevant. But a forecast's result has up to 650 MB, and both replicas would write it again before its
publication, and keep it twice. Holding back the new replica until the copies have moved does not help after a failover, where writes wait for that replica.

**What remains.** As for any replica, the redundancy is lower while a repair runs. Two further machines that are lost in that time can take results with them, and the status now shows that time.

**Test.** `ResultRepair`, which has the first two rows of the table.

**Status.** Fixed.
