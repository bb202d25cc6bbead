# A waiting program never stored an input that its first checkpoint had omitted

**Found by** the independent test of the operator's tools at 03b4256.

**Symptom.** Both replicas of an input were down at a program's first checkpoint, and then returned. The program awaited a named item. When two
other sites were lost 100 s later, `neap recover` lost it.

**Cause.** A round omits an unavailable shard. With a checkpoint, no archive is due. With no progress, only a lost copy makes the next checkpoint due,
and an input that had never been stored did not count as one.

**Fix.** It counts as the loss of all copies once its shard is available.

**Test.** `ThirdCopy.WaitingProgramStoresAnInputThatItsCheckpointHasOmitted`.
