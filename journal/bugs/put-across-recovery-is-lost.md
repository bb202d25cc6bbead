# A large put that spanned a recovery exited 0, and destroyed its item

**Found by** the independent test of the operator's tools at 03b4256.

**Symptom.** A put of over 64 MiB had stored chunks in a shard that `neap recover` then gave up. The put succeeded afterwards, and replaced a surviving value by an unreadable one.

**Cause.** A reset failed the submissions that were uploading, but left the uploads of items open.

**Fix.** A reset ends every open upload, so the put fails and the old value stays. The parts of a smaller value are in the shard of its name, which checks that it has them all.

**Cost.** A put that lost no chunk must be repeated too.

**Test.** `LostCatalogShard.FailsALargePutWhoseUploadItInterrupts`.
