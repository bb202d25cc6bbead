# An overdue task with many range reads froze its daemon

**Found by** the independent execution test at 7f9a980: 3,000 undeclared reads of an item of 64 MiB stopped one daemon after another for 11 to 17 s.

**Cause.** Before a second run, the site verified the whole body once for each answer. It had estimated the transfer time before those reads.

**Fix.** A task has each body once ([retry-sends-item-for-each-range.md](retry-sends-item-for-each-range.md)). Each answer
also adds to the estimated transfer time, which delays offers and extends the heartbeat timeout.

**Test.** The undeclared case of `ManyAccesses.RetrySendsEachBodyOnce`.
