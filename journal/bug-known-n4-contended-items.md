# known-n4-contended-items

**Found by** the independent test of histories at 7f9a980.

**Symptom.** Durable tasks that contend for a few items run very slowly.

**Cause**, by the tester's reading. Probably each undeclared access awaits several disk syncs.

**Status.** Open.

**Test.** None yet.
