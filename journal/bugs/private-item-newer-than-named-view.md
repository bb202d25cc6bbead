# A task saw a private item that was newer than its counter

**Found by** the independent test of histories at a238824, in 10 of 10 runs. A task took a ticket, found that ticket's job already done,
and failed its program.

**Cause.** The view was checked only before a concurrent access. But the depth rule does not order a plain access that a stale value has
selected.

**Fix.** Every undeclared access checks the view, except that of an input, which never changes.

**Cost.** A task that reads a named item and later makes an undeclared access to a private one runs again if the named item has changed.

**Test.** `Transactions.ConsumerThatHasLostItsTicketSeesNoJob` fails without the fix. It needs long tasks beside the consumers, because
a task now [keeps its pins](private-contention-livelock.md) unless it waits for long. Three simpler tests passed without the fix.
