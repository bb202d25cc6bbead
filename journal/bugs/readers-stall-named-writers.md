# Readers of many named items nearly stopped their writers

**Found by** the test of the fix for [lost updates](read-then-assign-loses-update.md), which caused it. With 64 chains that read 64
items in random order, four writers committed about one task a second, and a `put` took up to 30 s.

**Cause** (by reading). A reader kept its pins while it waited out of id order, behind a writer that waited for another reader's pin. Only a
timeout ended that deadlock, and it started at 0.5 s and doubled.

**Fix.** Such a wait keeps the pins for 2 ms times the frame's count of stale runs. Each stale run also adds an item to those that are
pinned in order.

**Test.** The tester's case then ended in 13 s, with no `put` over 0.2 s (one run).
`Transactions.ReadersOfManyNamedItemsDoNotStallWriters` fails with the doubling timeout: its slowest `put` takes 4.3 s instead of 1.1 s.
