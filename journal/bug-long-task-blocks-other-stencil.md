# long-task-blocks-other-stencil

**Found by** the independent test of execution at 7f9a980.

**Symptom.** One long task stalls another program's stencil while sites are idle.

**Cause**, by the tester's reading. Placement ignores occupied workers.

**Status.** Open.

**Test.** None yet.
