# A relocated program was called absent after a power cut

**Found by** fault seed 7330000638, in the [last check](final-check-0.7.0.md). It was seen only in simulation.

**Symptom.** A program was relocated from its stored inputs, and all sites lost power 1.3 s later. After their restart, a request got "no program has the id".

**Cause.** Not traced. It is not known whether the record is lost or the answer is transient, nor whether 0.6.0 has the bug; the seed passes there.

**Attempt.** Dropping a request at a shard that is not the program's home by its own view did not change the outcome.

**Test.** `KnownBug.RelocatedProgramIsFound`, expected to fail.

**Status.** Open.
