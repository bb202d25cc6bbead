# An obsolete manifest restarted a program

**Found by** the independent check of recorded requests at caf1e16.

**Symptom.** The three holders of a manifest crashed for 20 s, and an earlier leaver rejoined. Its manifest was adopted, the parts that it named
were long deleted, and the program started from 0.

**Cause.** Nothing outside the absent catalog shard showed that the manifest had been replaced.

**Fix.** The program's entry in the view gets the number of the current checkpoint whenever a replaced manifest may survive: a holder is not
active, a site that is not listed has a copy, or the shard has failed over. An adopter treats an earlier manifest as none while a member may return,
for the program's age, between 1 and 60 minutes.

Recording every checkpoint would be simpler, but costs a view for each. The first version tracked only the listed holders, and passed the
finder's check in one of two runs: a leaver is no longer listed once it has handed its copy over.

**Test.** `ObsoleteManifest`. Without the fix, `IsNotAdoptedWhileTheCurrentOneMayReturn` restarted the program for 2 of 3 seeds.
