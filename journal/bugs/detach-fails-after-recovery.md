# The first `run --detach` after a recovery submitted nothing

**Found by** the independent test of the changes 005adbc..dbe9a85.

**Symptom.** After a recovery that lost catalog shards, `run --detach` exited 1, because `flood/outcome/<name>` was lost.

**Cause.** A regression of c7e4c57: the validation of the name also read that new item.

**Fix.** The validation reads only the item that the command has just written.

**Test.** `test_detach_works_after_a_recovery_that_lost_a_catalog_shard` fails without the fix.
