# A frame stayed anchored on an item that only its discarded run had asked for

**Found by** the independent test of histories at a238824, in 7 of 24 runs. A program with no update failed with "is anchored on item ...,
which has been freed".

**Cause.** A short task that makes a commutative write becomes an update of that item for good. Tasks that had read a named item were
exempt, since another run may choose another item, but not those that had made an earlier commutative write.

**Fix.** Any concurrent value exempts the task.

**Test.** `JobQueue.DiscardedRunLeavesNoTrace` fails for `commute` without the fix.
