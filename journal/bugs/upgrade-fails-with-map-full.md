# After an upgrade, a site exited with MDB_MAP_FULL at every start

**Found by.** The independent test of the operator's tools at 7f9a980.

**Symptom.** Some sites of a cluster with an unfinished program could not open their stores after an upgrade.

**Cause.** The write of the new format version had its own transaction, which did not grow the map. It failed if the
store had no reusable page.

**Fix.** `commit_mutations` is the only writer, and also writes the version. The failed starts changed no record, so
such directories open too. A store is now verified before its version is raised.

**Test.** `LmdbStoreTest.UpgradesAStoreWithNoFreePage` fails without the fix.
