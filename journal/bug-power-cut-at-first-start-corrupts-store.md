# power-cut-at-first-start-corrupts-store

**Found by** an independent test of the real programs.

**Symptom.** A power cut in a site's first start leaves a store that it refuses.

**Cause**, by the tester's reading. The store is extended before its meta pages are synced.

**Status.** Open.

**Test.** None yet.
