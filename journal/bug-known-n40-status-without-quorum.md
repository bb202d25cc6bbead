# known-n40-status-without-quorum

**Found by** the fault simulation, before 7f9a980.

**Symptom.** Sites that are cut off show a program as running after it has ended in another catalog shard. A program over 10 s old cannot end or
be cancelled without the quorum.

**Cause.** `confirm_home` guards the output and the removal, but not `GetProgram` or listings. Guarding those would make them wait whenever the quorum is
lost; that is untried. The wait at the end is necessary: sites without a quorum cannot tell whether the others have relocated the program, and two
homes must not publish different outcomes.

**Status.** Open.

**Test.** None yet.
