# A waiting program kept two copies of its checkpoint

**Found by** the independent check of recorded requests at caf1e16.

**Symptom.** A program took its checkpoint on two servers and then waited. Desktops joined, and the loss of both servers still lost it.

**Cause.** Without progress, a checkpoint was due only if a recorded holder had died.

**Fix.** A copy that a larger pool, a further host or a second zone permits counts as a lost one.

**Test.** `WaitingProgram`.
