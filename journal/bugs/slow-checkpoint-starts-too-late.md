# A checkpoint of 20 s starts too late for the loss bound

**Found by** `Checkpoints.KeepTheLossBoundWhileSitesLeaveFasterThanOneIsStored`, after unrelated changes of timing.

**Symptom.** The last checkpoint became 64.5 s old, against a bound of 60.

**Cause.** Two checkpoints had taken 20 and 22 s. The rule that stores for at most half of the time then started the next one at an age
of 41 s, which left no margin. A round was urgent only from 45 s, so a move made it fail, and its repetition took 18 s.

**Fix.** A checkpoint that can keep the bound starts while one and a half times its last duration remains, and is urgent from then on. The
rule of half of the time applies from 24 s. The test's greatest age is now 53 s, for its one seed.
