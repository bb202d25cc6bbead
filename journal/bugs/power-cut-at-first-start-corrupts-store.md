# A power cut in a site's first start leaves a store that it refuses

**Found by** an independent test of the real programs.

**Cause.** The store was extended before its meta pages were synced, so a file of zeros could remain.

**Fix.** Since 0a945be the store is created as `store.mdb.new`, and gets its name after its first synced commit. The next start discards an
unfinished one. That change was made for truncated stores, and this entry stayed open by mistake.

**Tests.** `LmdbStoreTest.RepeatsAnInterruptedCreation`, and `test_first_start_follows_one_that_lost_power` in tests/cluster/test_restore.py.
