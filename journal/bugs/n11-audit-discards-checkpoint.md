# N11: a wrong result discards the only checkpoint

**Found by** reading the documented limits of checkpoints at 7f9a980.

**Symptom.** One faulty desktop that joined late made a long program start again, although its checkpoint was sound.

**Cause.** The coordinator knew the sites of an attempt, but not those of its checkpoint.

**Fix.** It records which sites first reported a task after the checkpoint; a shard reports its sites before its cut. A wrong result
or a quarantine of such a site rolls back to the checkpoint. No new checkpoint replaces it while a dispute is open and such sites
exist. The program then avoids that site, since its checkpoints now come within seconds and the next would contain another wrong
result. A verified program avoids it after a restart too: in fault seed 563 at b37c964, one had restarted on the same site 14 times.

**What cannot change.** A checkpoint with any result of the faulty site is still discarded. Audits sample 1% of the tasks, so the
first wrong result that they find says nothing about when the errors began, and keeping it would risk a wrong output. Older
checkpoints would help only a site that joined later, and its required audits find it at once if it always errs.

**Test.** `WrongResult.KeepsACheckpointThatItsSiteHasNoPartIn` and `DiscardsACheckpointThatItsSiteHasAPartIn`.
