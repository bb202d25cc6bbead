# waiting-threads-block-client

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** Over 256 threads in `wait_for_program` delay a `Client`'s other calls, up to their timeout.

**Cause.** A session keeps 256 calls open, in FIFO order, and each long poll held one for 5 s. Calls that stalled on an
unavailable shard held back all others in the same way.

**Fix.** Long polls get at most 128 of the open calls. The others spend their wait in the queue, and are then sent as requests
that are answered at once. One call for each shard may exceed the limits on calls and bytes.

**Cost.** Beyond 128 waiting threads, a wait can return up to 5 s after its program has ended. While one shard fills the limits,
each other shard has one call open at a time.

**Test.** `SessionTest.LongPollsDelayNoOtherCall` and `StalledShardDelaysNoCallForAnother`.
