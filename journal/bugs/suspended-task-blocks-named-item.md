# A suspended task kept a named item while it waited for a worker

**Found by** an independent test of the real programs.

**Symptom.** A task with an undeclared write blocked `put` until another program's long task had ended.

**Cause.** Only the wait before a task's start had a timeout. A resumed task waits inside the executor, and its transaction took it for
running.

**Fix.** `Executor::is_task_queued` tells the two apart, and the `TaskMonitor` polls it four times a second. A run that waits for a
worker, before its start or after an access, releases its contended pins after 0.5 to 1 s, and the timeout doubles. A started task goes
on with values that were current together, and its commit is validated as before. The poll replaces a timer for each run.

In 0.5.0, a task that had failed here still kept its pins while its run on another site waited for a worker. That site's heartbeat now
reports the wait (`RemoteRun.ReleasesItsPinsWhileItWaitsForAWorker`).

**Test.** `Transactions.SuspendedTaskThatWaitsForAWorkerBlocksNoClient` fails with 0.4.0. `test_suspended_task_behind_a_long_task_blocks_no_put`
covers worker processes.
