# A queued or long task kept a named item from clients

**Found by** the independent history check at 7f9a980. While a program with a deadline had all workers, `get`, `put` and `list`
timed out on items that durable programs had declared for writing.

**Cause.** A write pin excluded every other access, and had no time limit, whether its task ran, waited for a worker, or waited for another item.

**Fix.** A frame that pins a named item and waits, for a worker or for another item, releases its pins after 0.5 to 1 s if a
request waits for one of them. Its timeout then doubles, so it finishes even if each wait is long.

A running task holds a named item by a *reservation*: a read pin at the owner. Copies are granted meanwhile, and the commit revokes
them ahead of the queue. If another writer is queued, only the directory's read overtakes it. The directory pins nothing, so it
cannot starve the writer; granting every queued read could.

**Left as it is.** A `put` waits for a running task that writes the item, since E6 promises that the item does not change under it.

**Cost.** A commit takes one more round trip if the item was read while the task ran.

**Tests.** `Transactions.TaskThatWaitsForAWorkerBlocksNoClient` and `ClientsReadAnItemThatALongTaskWrites`. Both fail without the fix.
