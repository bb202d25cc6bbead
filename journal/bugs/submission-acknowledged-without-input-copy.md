# A submission was acknowledged without a third copy of an input

**Found by** the independent test of the changes caf1e16..af96c92.

**Symptom.** Both replicas of an input were lost during the upload. `neap submit` exited 0 at once, and a recovery then failed the program.

**Cause.** The first manifest omits the inputs of an unavailable shard, and any manifest ended the submission's wait.

**Fix.** The wait lasts until all inputs are stored, within its documented time limit.

**Test.** `ThirdCopy.SubmissionWaitsForAnInputWhoseShardIsUnavailable`.
