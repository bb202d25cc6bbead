# last-input-copy-leaves-before-recover

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** After two lost machines and a leave, `neap recover` failed a checkpointed program.

**Cause.** A leaver depended on the program's coordinator to copy its files, and gave up after 2 s. A load asked only the holders that the
record or the manifest named, which a failover could have left outdated.

**Fix.** See known-n10-drain-loses-checkpoint.md: the leaver copies its files itself, and a load asks all live sites. The inputs are also
stored, and that fact is saved, before the submission is acknowledged.

**Test.** `CheckpointHandover.InputsOfALostShardOutliveTheirLastHolder`, which no longer waits between the checkpoint and the loss.
