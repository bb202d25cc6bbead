# `put_item` stores a truncated value from `std::cin`

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** After a read error, the call returned and the item held the bytes so far.

**Cause.** A stream that is synchronized with stdio reports an error as its end. Only the `neap` command avoided that.

**Fix.** The library tests `ferror` of such a stream. It also refuses a stream whose failbit is set, and always sets it, so a
repeated call cannot store the empty or partial rest of a stream.

**Test.** `LocalClientTest.ReadErrorOfAStdioStreamChangesNothing` and `StreamIsConsumedOnlyOnceAndKeepsItsExceptionMask`.
