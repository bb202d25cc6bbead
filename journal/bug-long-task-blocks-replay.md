# long-task-blocks-replay

**Found by** the independent test of execution at 7f9a980.

**Symptom.** After a crash, a program waits for another program's long task on its backup.

**Cause**, by the tester's reading. Replayed tasks wait for a local worker.

**Status.** Open.

**Test.** None yet.
