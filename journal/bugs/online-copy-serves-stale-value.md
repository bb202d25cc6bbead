# A copy of a running site's store served an overwritten value

**Found by.** The independent test of replication at 7f9a980.

**Symptom.** A site that was restored from a sequential copy of its live directory joined, and later served an old
value.

**Cause.** LMDB reuses pages, so such a copy can have a valid tree whose records are from different commits. Each record
had only its own checksum, and a current log position vouched for all others.

**Fix.** Each commit stores the sum of all records' checksums, and a start compares it with the records. One sum for the
store also covers votes, views and closed copies, which a sum for each shard would not. A store that passes is the state
of one commit, so at worst an old disk. A store of an earlier format has no sum, and is trusted at its upgrade as
before. Replacing or erasing a record now reads its last page, and each commit writes one more leaf.

**Test.** `LmdbStoreTest.RefusesRecordsOfDifferentCommits` replaces each page by each of its earlier versions, and fails
without the fix.
