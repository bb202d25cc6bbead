# What the end of a program guarantees

**Writes after the outcome.** The coordinator published a failure or cancellation at once, and told the shards afterwards.
A client that saw "cancelled" and put a value could have it overwritten by a task. The linearizability check allows that,
because the writes of such a program have an unknown outcome. A directed simulation that delays the coordinator's messages
lost the client's value in 7 of 12 cases.

| Option | Verdict |
|---|---|
| The name's catalog shard refuses ownership to ended programs | Ownership belongs to shards, and moves directly between them |
| Stop every durable shard of the view | O(sites) messages, and any unavailable shard delays every failure |
| Stop the known participants, which answer with their peers | Chosen: the closure contains every shard that has a frame |

Programs without `--durable` write no named items, and still end at once.

**Names after a success.** `list` could omit an item that a succeeded program had created, because the name's registration
and the program's report travel to different catalog shards. Termination detection now counts a registration as in flight
until it is answered.

## Progress counts after a failover

The counts were sums over the shards' reports, which are soft state. After a failover of the coordinator they fell, from 170 tasks
to 39 in the regression test, and the completed units could exceed the total. Three clients each corrected that for themselves.

The coordinator now saves the largest sums of the attempt. They go into a small record in the batch that consumes the report, so
they need no further fsync; saving them when a client asks would have added one to each status request. A program that
terminates gets the exact sums, since a report may have counted tasks that a failover then undid.
