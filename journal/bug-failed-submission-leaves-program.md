# failed-submission-leaves-program

Also `failed-submission-leaves-record`. **Found by** the independent test of the clients at 7f9a980.

**Symptom.** A submission that failed in an outage is listed as `uploading`.

**Cause**, by the tester's reading. An unknown outcome of `CreateProgram` is reported as a failure.

**Status.** Open.

**Test.** None yet.
