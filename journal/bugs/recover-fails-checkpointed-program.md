# `neap recover` fails a checkpointed program that had nothing on the lost machines

**Found by** the independent test of the operator's tools at 7f9a980. A program that was submitted after the loss of a catalog shard failed
with "a recovery lost all copies of some inputs".

**Cause.** Nothing recorded which shards have a program's inputs, so its checkpoint was complete only once all 32 had answered.

**Fix.** `StartProgram` names those shards, and all others count as archived. Programs that an earlier release started lack that list.

**Test.** `CheckpointHandover.RecoveryResumesAProgramThatWasSubmittedAfterTheLoss` fails on all 6 seeds at 7f9a980.
