# lost-chunked-item-stays-listed

Also `lost-chunked-item-listed`. **Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** After a recovery, lost items of over 64 MiB stay listed.

**Cause**, by the tester's reading. A listing reads only the manifest.

**Status.** Open.

**Test.** None yet.
