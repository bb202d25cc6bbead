# history-omits-leaves-of-last-sites

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** The history omits leaves when all sites stop together.

**Cause**, by the tester's reading. Only views that the shard's primary sees are compared.

**Status.** Open.

**Test.** None yet.
