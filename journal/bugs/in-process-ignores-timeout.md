# in-process-ignores-timeout

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** `--in-process` ignores `--timeout` and Ctrl-C during a task.

**Cause.** Tasks ran on the event loop that also serves timeouts and cancellations.

**Fix.** Each program's tasks run on a thread of its own, still one task at a time. Closing a program waits 1 s for its running
task, and then detaches the thread. After a timeout or an interrupt, `neap` exits without running static destructors, since the
task may still use the module's objects.

**Cost.** Two thread switches for each task, not timed. In a library user's process, a cancelled endless task keeps its core until
the process exits: a thread that may hold a lock cannot be stopped safely.

**Test.** `test_timeout_ends_an_endless_task_in_process` and `test_interrupt_cancels_an_endless_task_in_process` in
tests/cluster/test_debugging.py.
