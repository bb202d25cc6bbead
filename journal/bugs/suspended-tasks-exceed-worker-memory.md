# Tasks that each fit in --worker-memory failed if they were suspended

**Found by.** The independent test of execution at 7f9a980.

**Symptom.** A program whose tasks held scratch memory during undeclared reads failed, or got healthy sites suspended.

**Cause.** A worker started further tasks beside its suspended ones, and the monitor charged the whole process's memory
to the running task.

**Fix.** A worker above the cap fails a task only if it holds no other. Otherwise it is replaced with no blame, the
program's limit of tasks in a worker is halved, and its tasks no longer queue in workers. Each replay keeps its answers,
so tasks advance. At a limit of 1, a read can cost a new process and a replay.

**Not fixed.** A kill by the kernel, or `std::bad_alloc`, is still charged to the running task.

**Test.** `test_suspended_tasks_that_exceed_the_memory_cap_together_succeed` fails on 0.3.0.
