# `list` omitted a name that a running program had created

The rest of N37.

**Found by** the audit of 0.3.0, after which the documents excused it.

**Cause.** An item's id is a hash of its name. The name went to the catalog with the commit of the task that had looked it up, so the item
could exist, and be read, before the name arrived.

**Fix.** In a durable program, such a task commits only once the catalog has saved the name (`NameRegistrar`). Every handle comes from such
a commit. Sending the name with the request for ownership would not do: the writer may have only the handle.

**Cost.** One round trip and two saves, the first time that a shard's tasks look up a name. The task waits if that catalog shard is
unavailable, and then loses contended pins like any waiting task.

**Test.** `Transactions.CatalogKnowsANameBeforeTheTaskThatCreatesItCommits` fails without the fix.

## A write of unknown outcome can land after another client's delete

This breaks no promise, and cannot be prevented. The write has had no reply, so it is concurrent with every later request, and both orders are
linearizable. The catalog cannot tell a write that was delayed in the network from one that was sent after the delete, unless clocks decide
the order or every write first reads the item. A client's own later write or delete does supersede it.
