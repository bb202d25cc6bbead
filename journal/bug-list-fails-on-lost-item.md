# list-fails-on-lost-item

Also `list-fails-after-recovery`. **Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** `neap list` fails after a durable program tried to write a lost item.

**Cause**, by the tester's reading. `append_list_page` rethrows `kLost`.

**Status.** Open.

**Test.** None yet.
