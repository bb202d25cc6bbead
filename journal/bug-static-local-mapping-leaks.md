# A static local that mapped its table leaked it in every call

**Found by** the independent test of the SDK at 8ef1b2b.

**Symptom.** 3,000 tasks used a static local whose initializer mapped 4 MiB. Workers were killed at `--worker-memory`, and two of three
healthy sites were suspended.

**Cause.** Each call repeats the initializer. Only the mappings made while the module loaded were undone, and no mapping counted as a leak.

**Fix.** `mmap` follows the policy of `malloc`: in any initializer it takes pages of the static heap, and elsewhere its bytes count towards
the 256 MiB after which a worker is replaced. Counting alone would have replaced the worker after each call that reserves a large arena.

**Cost.** Pages that an initializer unmaps are not reused before its call ends.

**Tests.** `test_mapping_of_a_static_local_is_reused` and `test_worker_that_leaks_mappings_is_replaced` in tests/cluster/test_worker_reuse.py.
