# A commit of 10,000 or more new elements took a round trip for each

**Found by** the independent execution test at 7f9a980: about 190 elements a second.

**Cause.** The commit requested all elements at once, but pinned them in order. The `ElementReclaimer` took the absent ones that were not
yet pinned for unused, and sent them back.

**Fix.** A waiting transaction is an observer of the elements of its later steps, and an observed element is not reclaimed. That covers
declared writes too.

**Test.** `ManyAccesses.CommitFetchesEachNewElementOnce` fails without the fix.
