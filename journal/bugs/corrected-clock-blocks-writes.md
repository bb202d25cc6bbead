# corrected-clock-blocks-writes

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** After over 16,384 writes through a site whose clock was ahead, a shard refused writes until that date. So it did for a site whose clock
was behind (N39).

**Cause.** A shard refuses a write that is dated before one it has forgotten, and only wall clocks supplied dates.

**Fix.** The refusal names a date after the newest that the shard remembers. If the client and the gateway have each sent the write once, it was never
applied, and the client sends it as a new write with that date. It keeps the date for later writes. The cost is one more round trip. If a failover
repeats such a first write, its outcome is still unknown.

**Test.** `WriteDates.WritesSucceedAfterTheClocksWereAhead`.
