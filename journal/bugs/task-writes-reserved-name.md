# A program saved an item that no client could reach

**Found by** the independent tests of the clients and of memory at 7f9a980, as a lead.

**Symptom.** A durable program wrote `.neap/x` and succeeded, but clients could not read, list or delete it.

**Cause.** Only the client library checked the reserved prefix, under which the chunks of large values are stored.

**Fix.** `get_named_item` fails the program for such a name.

**Test.** `Program.InvalidProgramsFailWithTheCause`.
