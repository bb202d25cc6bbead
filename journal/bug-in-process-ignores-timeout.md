# in-process-ignores-timeout

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** `--in-process` ignores `--timeout` and Ctrl-C during a task.

**Cause**, by the tester's reading. Tasks block the event loop that runs the timers.

**Status.** Open.

**Test.** `test_timeout_ends_an_endless_task_in_process` in tests/cluster/test_known_commands.py, expected to fail.
