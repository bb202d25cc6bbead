# A submission that waited through a recovery exited 0 and never ran

**Found by** an independent test at caf1e16.

**Symptom.** About 7 of 32 waiting `neap submit` printed an id, but the program had failed before its start and was in no listing.

**Cause.** A reset fails a program that is being uploaded, since inputs may be lost. The client took any status in the reply to
`StartProgram` for a start. A cancellation during the upload had the same effect.

**Fix.** If the reply shows no attempt, the client removes the record and fails with "was not started, so submit it again". It does not
repeat the upload, since its caller may have recorded the id.

**Test.** `LostCatalogShard.FailsASubmissionWhoseUploadItInterrupts`.
