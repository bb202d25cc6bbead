# corrected-clock-blocks-writes

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** After over 16,384 writes through a site whose clock was ahead, a shard refuses writes until that date.

**Cause**, by the tester's reading. `WriteHistory` saves an unbounded date from the gateway.

**Status.** Open.

**Test.** None yet.
