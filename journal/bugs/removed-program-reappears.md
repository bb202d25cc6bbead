# removed-program-reappears

**Found by** the independent test of histories at 7f9a980.

**Symptom.** Removed programs were briefly listed as running when two crashed sites restarted.

**Cause.** The relocation was deleted from the view before the former home had seen it.

**Fix.** The entry stays until all catalog shards have answered a `RelocationEnd`. So it stays in the view while a catalog shard is absent.

**Test.** `MachineLoss.RemovedProgramIsNotListedWhenItsFormerHomeReturns`.
