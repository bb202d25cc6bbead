# static-heap-reused-under-library

**Found by** an independent test of the real programs.

**Symptom.** After `sync_with_stdio(false)` in a local static initializer, printing overwrites static data.

**Cause**, by the tester's reading. The static heap is rolled back while libstdc++ points into it.

**Status.** Open.

**Test.** `test_printing_does_not_overwrite_a_static_table` in tests/cluster/test_known_programs.py, expected to fail.
