# A race error had numbers instead of microthread names

**Found by** the independent memory test at 7f9a980, in 30 of 100 runs whose entry task wrote 200 elements.

**Cause.** A shard gets the names with the first message from each peer. The entry task's commit sent messages before it had stored them.

**Fix.** A link remembers the peers that it has written to without names, and attaches them to its next message to each. Storing the
names earlier would have missed a shard through which the entry frame had only passed. The set is not replicated, so a failover between
those two messages can still leave numbers in an error.

**Test.** `ManyAccesses.RaceErrorHasNamesAlthoughTheEntryTaskFetchedElements` fails without the fix.
