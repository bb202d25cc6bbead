# A program failed just as a third site returned

**Found by** fault seed 12320000736, at 8fa9eb2.

**Symptom.** One of three sites falsified results, and another restarted. Three disputes ended undecided in 0.2 s, and the program failed.

**Cause.** The third verdict arrived after that site had returned, so the program did not [wait for it](wrong-site-fails-program.md), and got no further attempt.

**Fix.** The third undecided verdict always starts that wait, which ends at once if three sites work.

**Test.** The seed, in `FaultSimulation.SeedsThatOnceFailed`.
