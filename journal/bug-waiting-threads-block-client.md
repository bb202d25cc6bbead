# waiting-threads-block-client

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** Over 256 threads in `wait_for_program` delay a `Client`'s other calls, up to their timeout.

**Cause**, by the tester's reading. Long polls fill the 256 open calls.

**Status.** Open.

**Test.** None yet.
