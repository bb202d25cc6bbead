# A recovery served an output that an audit had found wrong

**Found by** the independent test of recovery at caf1e16.

**Symptom.** `neap result` refused an output after a late audit. After the loss of its catalog shard and `neap recover`, it printed the
output with exit code 0.

**Cause.** The third copy of the result was older than the verdict, and was never replaced.

**Fix.** A late verdict marks the copy as outdated in the shard's saved state, and the shard stores a new one at once.

**Limit.** The verdict is lost if both replicas are lost for good before that copy is complete.

**Test.** `ThirdCopy.OutputStaysRefusedAfterALateVerdict`.
