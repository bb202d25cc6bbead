# verify-endless-reruns

**Found by** the independent test of execution at 7f9a980.

**Symptom.** A `--verify` program reruns without end if a task fits only one of two sites.

**Cause**, by the tester's reading. `select_sites` forgets the first run, so the run limit is never reached.

**Status.** Open.

**Test.** None yet.
