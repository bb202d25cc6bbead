# long-task-blocks-replay

**Found by** the independent test of execution at 7f9a980.

**Symptom.** After one crash, a program ran no task for as long as another program's task occupied its backup, beside idle sites.

**Cause.** Replayed tasks cannot be stolen, and the dispatcher submitted them only to a free local worker.

**Fix.** A replay that has found no free worker for 2 s takes the path of a site without workers: its tasks are offered to other
sites, up to eight at once. A task that no site has accepted takes the first local worker that becomes free. The offers ignore the
filter of a verified run, since a replay checks each result against its logged checksum.

**Cost.** Such a replay sends its inputs over the network. If every worker of the pool has a long task, it still waits, like any task.

**Test.** `LongTask.DoesNotBlockTheReplayOfAnotherProgram`.
