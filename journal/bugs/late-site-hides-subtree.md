# A late site hid other sites from `neap status`

**Found by** an independent test before 03b4256, as a lead.

**Symptom.** With over 33 sites, one that was paused and not yet suspect left the sites below it in the tree without counters. Their shards counted as under-replicated.

**Cause.** Their queries went through that site, and nothing was sent again.

**Fix.** After two thirds of its timeout, the collector queries them in a second tree.

**Cost.** Up to 32 more queries from each collector.

**Test.** `LargeClusterTest.StatusOmitsOnlyTheCountersOfASiteThatAnswersLate` lacks three sites without the fix, instead of one.
