# suspended-task-blocks-named-item

**Found by** an independent test of the real programs.

**Symptom.** A task with an undeclared write blocks `put` while it waits for a worker.

**Cause**, by the tester's reading. A queued resumption keeps its reservation with no timeout.

**Status.** Open.

**Test.** None yet.
