# `submit_program` fails with `kNotFound` although the program ran

**Found by** the independent test of recorded histories at 7f9a980.

**Symptom.** The reply to the start was lost, the program succeeded and was removed, and the repeated start was not found.

**Cause.** `kNotFound` and `kLost` of a start were taken to mean that it had no effect.

**Fix.** Both become `kOutcomeUnknown`, with the id. Counting the copies that the client sent would not do, because a gateway
repeats requests too. A cancellation that the client repeated after a removal is treated alike.

**Test.** `SessionTest.SubmissionWhoseRecordIsGoneAtItsStartHasAnUnknownOutcome`.
