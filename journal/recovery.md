# Continuing without lost machines

A cold start waits for a majority plus one of the voters and for both disks of each durable shard, so one dead machine
can stop the cluster. `neap recover` gives such machines up.

| Option | Assessment (only the last was built) |
|---|---|
| Copy the items from the remaining disks into a new cluster | Moves all data and ends all programs, even when nothing is lost. |
| Rewrite each remaining disk offline, with a new key | Fences old machines completely, but needs a command on every machine. |
| Record the excluded sites in the view | One command, and no loss while each shard has a disk. Isolated old voters are not fenced. |

When a shard has no disk, the other shards' channel counters, copies and directory entries refer to state that is gone.
Repairing only those would leave ownership transfers in flight between live shards, which could create a second owner. So
every shard is reset: all channels restart, unfinished programs fail, and named items return to their catalog shards.

The plan uses the last logged view, since a voter's disk can hold a committed entry without knowing that it is committed.

The simulation found one bug. A survey ended as soon as all sites had answered and a quorum existed. Just after a
recovery, that was before the emptied shards had started, so it produced a second plan. A survey now ends early only if
every shard is available.
