# known-n8-moving-item-lost

**Found by** a reading of the code at 7f9a980.

**Symptom.** A recovery loses a named item that was moving between two shards, even if both remain. It also keeps the chunks of a large item whose
manifest it has lost.

**Cause.** The reset drops the `OwnershipTransfer`. Sending it again is safe only if the receiver's channel shows that it was not delivered, since the item
may have moved on to a lost shard. That is untried.

The other parts of N8: a recovery now restarts programs with no checkpoint, and restores results. A name in a lost shard is reported as "lost, if it
existed", because its list of names is gone too.

**Status.** Open.

**Test.** None yet.
