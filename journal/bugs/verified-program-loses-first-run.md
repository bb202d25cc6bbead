# Two crashes discarded the first run of a verified program

**Found by** the independent check of recorded requests at caf1e16.

**Symptom.** Both replicas of the catalog shard crashed before the second run had a checkpoint. The program moved to another shard and began
its first run again.

**Cause.** The end of a run revoked its checkpoints in the view, as a wrong result does. The run's digest was in no manifest until the next checkpoint.

**Fix.** Only a recomputation revokes checkpoints. Any restart makes a new manifest due within a second, and until that is stored, the holders
keep the finished run's last checkpoint.

**Cost.** One manifest and one view for each restart.

**Test.** `FinishedRun`. Without the fix, the program took over 1,200 s after the crash in 3 of 4 cases, instead of under 700 s.
