# Memory that earlier tasks had leaked was charged to a later task and its site

**Found by** reading, during the fix of [static-local-mapping-leaks](static-local-mapping-leaks.md).

**Symptom.** With a `--worker-memory` of 128 MiB, one of 24 tasks that each leaked 8 MiB failed as a site fault. Such faults suspend a site.

**Cause.** A worker is replaced after 256 MiB of leaks, so a smaller cap, or a large task in a leaking worker, reached the cap first.

**Fix.** A task whose worker exceeds the cap runs once more in the same pool before it fails.

**Cost.** A task that is too large for a site reaches the cap twice there.

**Test.** `WorkerPoolTest.MemoryThatEarlierTasksHaveLeakedFailsNoTask`.
