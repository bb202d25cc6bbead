# One site that computes wrongly can fail a program

**Found by** the comparison of the documents at 7f9a980. P8 says that no one machine fails a program.

**Symptom.** By docs/audits.md, a wrong result fails a `--durable` program. In a pool of two, the third mismatch fails any program.

**Cause.** A durable program may have written named items, so a restart could apply its effects twice. Two sites cannot outvote each other.

**Attempt.** None. A pool of two could wait for a third site.

**Test.** No expected failure yet.

**Status.** Open.
