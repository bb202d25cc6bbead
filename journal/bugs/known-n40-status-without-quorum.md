# A cut-off site showed an ended program as running

**Found by** the fault simulation, before 7f9a980.

**Symptom.** Sites that were cut off showed a program as running after it had ended in another catalog shard.

**Cause.** Only the output and the removal waited for a current view, and not `GetProgram` or `ListPrograms`.

**Fix.** `confirm_homes` guards each reply that calls a relocatable program unfinished. That includes a program whose entry is only proposed.
One read of the view confirms all the replies that wait in a shard.

**Cost.** Such a reply takes a round trip to the voters. Without their quorum, `neap programs` waits if a program is over 10 s old, and says
why at its timeout. `neap status`, `neap explain` and the history still answer, from what the reachable sites know.

**Not changed.** Such a program cannot end or be cancelled without the quorum. Cut-off sites cannot tell whether the others have relocated it,
and two homes must not publish different outcomes.

**Test.** `CutOffHome.DoesNotShowARelocatedProgramAsRunning`.
