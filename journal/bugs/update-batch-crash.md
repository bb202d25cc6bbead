# A batch of commutative updates aborted its site, and then the backup

Duplicate: update-batch-aborts-sites.

**Found by** the independent execution and memory tests at 7f9a980: an assertion in `commit_follower`.

**Cause.** Each call of a batch recorded its write and then delivered its frames. A frame that went to another shard took the item
with it, so the next call could not record its write.

**Fix.** `record_follower_writes` applies the depth rule to all calls before any frame or token is delivered.

**Test.** `Transactions.BatchCommitsAlthoughItsFramesTakeTheItemAway` aborts without the fix.
