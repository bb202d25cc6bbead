# The audit of a refused commit blamed a healthy site

**Found by** the independent test of the changes 03b4256..36516db. fcf64a0 caused it, and no release has it.

**Symptom.** A racy program whose tasks free items restarted 9 times in 20 runs, and healthy sites got wrong results counted.

**Cause.** The [new audit](wrong-index-fails-program.md) took the result's digest after `defer_remote_frees` had removed the frees from it.

**Fix.** The run keeps its original writes.

**Test.** `RequiredAudit.BlamesNoSiteForARefusedCommitWithARemoteFree`.
