# A program rolled back for ever to a checkpoint with a failing audit

**Found by** fault seed 12000000002, in a full test run at 8ae92b1.

**Symptom.** One site falsified results. The program rolled back to the same checkpoint several times a second, for ten minutes.

**Cause.** The checkpoint held a required audit of that site, although the coordinator listed none of its tasks in it. Each rollback restored the audit, and its verdict
caused the next. How the audit got there was not traced; by reading, an audit is recorded before its task commits.

**Fix.** A verdict against a blamed site that has run no task of the attempt discards the checkpoint.

**Test.** At 8ae92b1, the seed fails without the fix and passes with it. It is in `FaultSimulation.FalsificationSeeds`, but later changes of timing let it pass
without the fix too, so no test now fails without it.
