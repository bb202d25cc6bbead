# A delta on a lost item reported that the item does not exist

**Found by** the independent history check at 7f9a980, after `neap recover`.

**Cause.** Only accesses that return a value tested `is_lost`.

**Fix.** Accesses, deltas and seals share `Transaction::check_value`, which also names the size limit for a chunked item. The reply to a
client's delete had the same mistake, and no longer says that a lost item did not exist.

**Test.** `Recovery.LosesOnlyWhatThePlanNamesAndReportsItAsLost` has three more expectations, and fails without the fix.
