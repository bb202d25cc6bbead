# Graceful leaves remove the last copies of a checkpoint

Also `last-input-copy-leaves-before-recover`. **Found by** the independent tests of histories and of the operator's tools at 7f9a980. A power
cut after a drain restarted a program from its beginning. After the loss of a catalog shard, one leave made a recovery fail the program.

**Cause.** A leave waited only for replicas and votes. Nothing could store the inputs of an unavailable shard again.

**Fix.** While any program has a checkpoint, the leader releases a leaver only when it announces that it is offline. It does so once each
program's coordinator has confirmed that its objects are on an active site. The coordinator loads and stores again each object whose holders
are all leaving, and each input of an unavailable shard that lacks copies. A round with a part on no live site is not committed.

Copying all files of each leaver was rejected, since checkpoint traffic already congests drains. So a part can have one copy until the
next checkpoint, which is then due after 10 s.

**Cost.** Such a leave takes one more view and one query. It ends after 2 s without a confirmation, or if fewer than two sites are active.

**Tests.** At 7f9a980, `CheckpointHandover.PowerCutAfterAllHoldersHaveLeftResumesFromTheCheckpoint` fails on 6 of 6 seeds, and
`InputsOfALostShardOutliveTheirLastHolder` on 5.

**Open.** With this fix, one of five trials on real processes still ended with "a recovery lost all copies of some inputs". The cause is unknown.
In the simulator, the same error follows if the coordinator's site is lost after it has stored the first checkpoint and before it has saved that fact.
With the losses at least 0.5 s after that checkpoint, 150 seeds of this scenario passed.

**Open.** Large parts are copied one at a time through the coordinator's link. In `Drain.AStencilContinuesWhileBothReplicasOfLargeShardsLeave`,
leavers waited over 15 s for that while the limit was two minutes, and the leave ratio rose from 0.61 to 4.17, against a limit of 1.25. Direct, parallel copies are untried.
That wait was undone rather than the test changed: a leaver now waits 2 s, so **the bug remains for parts that take longer to copy**.
