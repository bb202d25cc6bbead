# removed-program-reappears

**Found by** the independent test of histories at 7f9a980.

**Symptom.** Removed programs are briefly listed as running when two crashed sites restart.

**Cause**, by the tester's reading. The relocation is deleted before the old home shard sees it.

**Status.** Open.

**Test.** None yet.
