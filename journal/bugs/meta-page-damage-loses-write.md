# One flipped bit in a meta page lost an acknowledged write

**Found by.** The independent test of replication at 7f9a980.

**Symptom.** After a bit of a transaction id had flipped under a running site, and a later restart, `get` returned an
overwritten value.

**Cause.** LMDB starts each transaction from the meta page with the higher id. The next commit thus built on the last
but one, and the store had current log positions but lacked a commit.

**Fix.** Before each transaction, `LmdbStore` compares both meta pages with its own copies, which also detects a restore
into the file of a running site. At a start, the ids must be consecutive, and each must be the last key of its own free
list. Consecutive ids alone would miss the change of n to n - 2. When LMDB fails to write a meta page, it restores the
id but not the roots, which looks like that damage, so the store writes the old page back. A separately synced file with
the last id was not used: it would add a sync to each commit. The cost is two small reads for each transaction.

**Not fixed.** A store that is replaced as a whole by an earlier commit is an old disk. Disks are not scrubbed.

**Test.** `LmdbStoreTest.DetectsEachFlippedBitOfATransactionId` and `StopsIfItsFileRevertsWhileItIsOpen` fail without
the fix. The `disk` fuzz target no longer accepts the last commit but one.
