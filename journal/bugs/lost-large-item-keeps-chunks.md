# A large item that loses a chunk in a recovery keeps its other chunks

**Found by** the independent test of the operator's tools at 03b4256.

**Symptom.** With an empty `neap list`, the sites still held 256 and 464 MiB. Deleting the lost names frees that. No answer is wrong.

**Cause.** The search for orphans counts every surviving manifest as live. Only a client finds out that a chunk is lost.

**Attempt.** None. The view lists the shards that any recovery has emptied, and not which recovery did. Deleting by that list would destroy
intact items that were put between two recoveries.

**Test.** `LostCatalogShard.LeavesNoOtherChunkOfAnItemWhoseChunkItHad`, expected to fail.

**Status.** Open.
