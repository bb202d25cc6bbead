# A task with an `Await<T>` parameter ran with an absent item

**Found by** the independent history check at 7f9a980, while a client deleted the item and put it again.

**Cause.** The wait ended when the item existed. If it was gone when the task started, the SDK asked for it with `kRead`, and got the absent item.

**Fix.** The transaction remembers the awaited items. Any access that finds one absent makes the run stale, and the frame waits
again. The SDK is unchanged, so built modules are covered.

**Tests.** `Transactions.AwaitedItemExistsAlthoughAClientDeletesIt`, and `await_gate` in the fault simulation. A first version of
the test, with a chain of single frames, passed without the fix: the bug needs woken frames that wait for a worker.
