# lost-chunked-item-stays-listed

Also `lost-chunked-item-listed`. **Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** After a recovery, lost items of over 64 MiB stayed listed, and `get` named a reserved chunk.

**Cause.** A listing read only the manifest.

**Fix.** A page of a listing names the emptied shards, and the client looks up the chunks that hash to them. `get` reports the item itself as lost.

**Test.** `ListingAfterALoss.OmitsAnItemWithALostChunk`.
