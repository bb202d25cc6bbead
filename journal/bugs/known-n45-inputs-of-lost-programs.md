# known-n45-inputs-of-lost-programs

**Found by** a reading of the code at 7f9a980.

**Symptom.** The inputs of a program whose record a recovery had lost were never deleted.

**Cause.** Only the record's shard sent `ProgramEnd`.

**Fix.** After a recovery, each catalog shard asks the homes of the programs whose inputs it has, 10 s after it starts and then periodically.

**Test.** `ThirdCopy.InputsOfALostDurableProgramAreDeleted`.
