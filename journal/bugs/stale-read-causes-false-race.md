# A read by a discarded run failed a race-free program

**Found by** the independent test of histories at a238824, in 22 of 22 runs. Tasks took a ticket from a counter, read that ticket's job
and freed it. The program failed with "data race".

**Cause.** A read recorded its depth mark at once. Two runs took one ticket; the stale one was discarded, but the other's write met its mark.
A run that a crash discarded could leave such a mark too.

**Fix.** An undeclared read that follows a concurrent value is a `DeferredRead`. Its commit acquires the item again, checks the depth rule
and records the mark, in the same step as its writes. Since no mark has protected the read, the commit is stale if the program has changed the
bytes meanwhile. Versions cannot tell, because writes of other ranges change them too. Other reads are the same in every run, and are
marked at once as before.

**Rejected.** Keeping the counter pinned hides the bug, but pins have timeouts. Marking just before the commit leaves the mark after a crash.

**Cost.** Such a commit fetches a copy again if it was revoked. If it also has a delta for that item, it takes ownership.

**Test.** `JobQueue.DiscardedRunLeavesNoTrace` fails for `read` and `read_and_add` without the fix. The fault seeds from 2,000,000,000 run
`job_queue` too.
