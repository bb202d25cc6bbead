# A shard listed all its programs in one reply

**Found by** a reading of the code at 7f9a980.

**Symptom.** None was seen. With errors of 4 KiB, some 60,000 failed programs in one shard would exceed the message limit of 256 MiB.

**Cause.** `ListPrograms` had no cursor.

**Fix.** A page has 256 programs. The client starts a shard's listing again if a program is relocated between two pages.

**Test.** `LargeReplyTest.ProgramsAreListedInPages`.
It fails if the shard returns all 513 programs at once, and if the client ignores the cursor.
