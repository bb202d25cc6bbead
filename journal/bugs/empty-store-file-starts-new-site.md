# A store of 0 bytes silently became a new site

**Found by.** The independent test of replication at 7f9a980.

**Symptom.** A member whose `store.mdb` was truncated to 0 bytes joined with a new id and no error.

**Cause.** An empty file could also be the result of an interrupted creation, so it counted as absent.

**Fix.** A new store gets its name after its first commit, and an empty file is refused as truncated.

**Test.** `LmdbStoreTest.RefusesAnEmptyFile` fails without the fix.
