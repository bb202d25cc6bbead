# cout-state-reaches-later-tasks

**Found by** an independent test of the real programs.

**Symptom.** A task's settings of `std::cout` reach later tasks.

**Cause**, by the tester's reading. `ModuleState` restores only the module's segments.

**Status.** Open.

**Test.** `test_each_task_has_the_default_stream_precision` in tests/cluster/test_known_programs.py, expected to fail.
