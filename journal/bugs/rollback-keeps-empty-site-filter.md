# A verified run rolls back onto sites that run no tasks

**Found by** an independent reading of the code, and then by seed 501683 of the fault simulation.

**Symptom.** A verified program "waits for two active sites with workers" for ever, although two work.

**Cause.** The view that quarantined the run's only site also rolled the run back. Its site filter was then not selected anew until the next view change.

**Fix.** The coordinator checks the attempt's sites whenever it loads a checkpoint.

**Test.** That seed, in `FaultSimulation.SeedsThatOnceFailed`. Three directed scenarios did not hang without the fix.
