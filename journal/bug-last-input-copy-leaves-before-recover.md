# last-input-copy-leaves-before-recover

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** After two lost machines and a leave, `neap recover` can fail a checkpointed program.

**Cause**, by the tester's reading. Unknown; 1 of 5 trials failed after the fix in bug-known-n10-drain-loses-checkpoint.md.

**Status.** Open.

**Test.** None yet.
