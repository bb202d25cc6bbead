# `neap programs` omits relocated programs (also programs-omits-relocated)

**Found by** the independent tests of recorded histories and of the clients at 7f9a980.

**Symptom.** A listing that waited for two crashed sites exited 0 without the programs that were relocated meanwhile.

**Cause.** The new home answered before the relocation, and the old one after it.

**Fix.** Each reply has its shard's view number and relocation counts. The client asks again those shards whose counts differ from
the newest ones. The history does the same for three rounds, and is then marked incomplete. A home that lacks the record of a
running program lists its id and state instead of omitting it.

**Test.** `ListingAcrossARelocation` in tests/simulation/checkpoints.
