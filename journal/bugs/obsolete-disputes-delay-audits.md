# Disputes of a discarded attempt held up other programs

**Found by** fault seeds 501683 and 696; the second failed a full test run at 10b2be1.

**Symptom.** One of three sites falsified results, and another's workers stalled. A program that had no wrong result had not ended after ten minutes.

**Cause.** An auditor opened three disputes for each attempt, to reach a quarantine, and runs no audit meanwhile. Without a third site, each lasted until its timeout and blamed nobody.

**Fix.** After an undecided verdict, the auditor drops the attempt's other audits.

**Test.** Seed 696, in `FaultSimulation.SeedsFrom500`.
