# Releasing a reserved arena committed all of it

**Found by** the independent test of the clients and the SDK at caf1e16. 46153fa caused it.

**Symptom.** An initializer reserved 2 GiB, and a task that released it with `madvise` exceeded `--worker-memory`.

**Cause.** The worker's `madvise`, `mmap(MAP_FIXED)` and `mremap` wrote every page of a static mapping.

**Fix.** They write only the pages that differ. They still read the whole range.

**Test.** `test_releasing_a_reserved_arena_commits_no_memory` in tests/cluster/test_worker_reuse.py.
If every page is written again, it fails with "its worker exceeded the memory cap of 128 MiB".
