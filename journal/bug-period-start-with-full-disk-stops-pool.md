# period-start-with-full-disk-stops-pool

**Found by** an independent test of the real programs.

**Symptom.** One full disk can stop a pool without servers when its period starts.

**Cause**, by the tester's reading. All voters restart at once, and the full one waits for space.

**Status.** Open.

**Test.** None yet.
