# A third site got its copy of a checkpoint late

**Found by** the independent test of the changes caf1e16..af96c92.

**Symptom.** One of three sites missed a checkpoint and rejoined. The loss of the other two 20 s later lost the program.

**Cause.** One missing copy did not shorten the interval of 33 to 39 s.

**Fix.** A checkpoint that was stored on fewer than three sites is replaced once it is 10 s old and a further site is active.

**Test.** `WaitingProgram`.
