# list-fails-on-lost-item

Also `list-fails-after-recovery`. **Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** `neap list` failed after a durable program had tried to write a lost item.

**Cause.** `append_list_page` rethrew `kLost` for an item that a work shard owned.

**Fix.** It omits the item.

**Test.** `ListingAfterALoss.OmitsALostItemThatAWorkShardOwns`.
