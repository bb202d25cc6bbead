# `put_item` throws on a stream that has exceptions enabled

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** `std::ios_base::failure` escaped at the end of a readable input.

**Cause.** Reading to the end sets failbit.

**Fix.** Both stream calls clear the exception mask while they run, and restore it afterwards.

**Test.** `LocalClientTest.StreamIsConsumedOnlyOnceAndKeepsItsExceptionMask`.
