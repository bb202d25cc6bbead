# failed-submission-leaves-program

Also `failed-submission-leaves-record`. **Found by** the independent test of the clients at 7f9a980.

**Symptom.** A submission that failed in an outage was listed as `uploading` for a day, and then as cancelled.

**Cause.** `CreateProgram` had a visible effect, although the client reports its unknown outcome as a failure.

**Fix.** A program that has never started is in no listing and no history. The cost is that an upload in progress is not shown either. A timeout would
have kept that, but a client that reads its input from a pipe can be silent for any time.

**Test.** `ListingAfterALoss.OmitsASubmissionThatHasFailed`.
