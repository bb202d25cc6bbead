# A static local that mapped its table leaked it in every call

**Found by** the independent test of the SDK at 8ef1b2b.

**Symptom.** 3,000 tasks used a static local whose initializer mapped 4 MiB. Workers were killed at `--worker-memory`, and two of three
healthy sites were suspended.

**Cause.** Each call repeats the initializer. Only the mappings made while the module loaded were undone, and no mapping counted as a leak.

**Fix.** What the initializer of a static local leaves mapped is unmapped when the call ends. Other mappings of a call count towards the
256 MiB after which a worker is replaced. Counting alone would have replaced the worker after each call that reserves a large arena.

**Failed attempt.** ebe13bc took these mappings from the static heap. An independent test found that `munmap` then freed nothing, so
an initializer with scratch mappings exceeded the cap, and that none could reserve 64 GiB.
`test_initializer_of_a_static_local_can_unmap_and_reserve_memory` covers both.

**Tests.** `test_mapping_of_a_static_local_is_reused` and `test_worker_that_leaks_mappings_is_replaced` in tests/cluster/test_worker_reuse.py.
