# Output in blocks on the disks of the pool

## Problem

Every output value was a message to the program's catalog shard, a record there, and a part of the result's third copy. That site sent each byte
three times, and the third copy began only at the program's end. One program wrote 31 MB/s, and 21 MB/s with the read. In a full night, the largest result was
saved 24 s after its last task, while 220 sites idled.

## Options

| Where the bytes go | Roofline on office links | Verdict |
|---|---|---|
| The program's catalog shard | A third of one link, 42 MB/s | What there was |
| Pinned bodies in all 32 catalog shards, as the chunks of a large item | Five servers, three copies: 208 MB/s | Rejected. A program could end, and a result be read, only while every catalog shard is available. Each shard would need its own third copy, restoration and relocation of pins. |
| Objects of the checkpoint store on three always-on sites | The same 208 MB/s | Rejected: with the read at 118 MB/s, that is 60% of the client's link. |
| **Objects of the checkpoint store, where they are computed** | Half of each computing site's link | Chosen |

The checkpoint store already had synced copies on three hosts, the handover by leavers, the search for a moved object, and retention by the program's
catalog shard. So the blocks needed no change to it and no message between sites. A result's index is in its manifest, so relocation and
`neap recover` restore it as before.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| The index | One entry for each value, with its hash | Sorted blocks with one entry each, merged by the client. The digest of a verified run must not depend on how values fall into blocks, and a sum of hashes would miss a change of order among equal keys. |
| A value that is not stored yet | A record of the work shard, erased by the batch that sends its index entry | Only in memory: a failover would lose it, and a cut would have to wait for it. The record also gives the backup the bytes, so only the third copy is extra traffic. |
| The retention of blocks that the index does not name yet | A label above every checkpoint's number, so they stay until the program's end | A number for each attempt. It would free the blocks of a rolled-back attempt sooner, and needs a second threshold in the protocol. |
| Who deletes a surplus copy | Its holder, only after three others have just named the block | Trusting the stored list of holders. After a restoration from an old manifest, that list names sites that have deleted their copies, and the real holders would be told to delete theirs. |
| Interleaved keys in the client | Fetch each block once, and keep it in a temporary file beyond 256 MiB | Fetching ranges for each page: with random keys, every page touches every block, and the holders' reads grow quadratically. |
| The hash of a value | Of its chunk checksums, which it has anyway | A pass over the bytes, which the catalog's event loop made for a whole result at once |
| When blocks move to always-on sites | 30 s after the end | At once: it would compete with the client's download, and most results are removed by then. |

Short values now travel and are stored in one batch for each task, in place of a message and a record each.

## Measurements

`limits/run large-output` on five cores of one host with a load of 30 to 60, one run each, before the spool's bound was halved to 32 MiB:

| Output | Run + read | Before |
|---|---|---|
| 268 MB | 1.3 + 1.5 s, 97 MB/s | |
| 2,147 MB | 8.6 + 10.6 s, 112 MB/s | 21 MB/s |
| The same: bytes that the busiest site sent, for each byte of output | 0.28 | 3.0 |
| The same: peak memory of a server | 49 MiB | 2,139 MiB |
| A million values of 64 bytes | 4.1 + 2.7 s | 18.2 + 5.1 s |

The client's link is not emulated there. At 118 MB/s it would bound the read, and the total would be about 80 MB/s by calculation, below the target of 80% of the link.

## What I got wrong

The first version passed its simulations. Tests with real sites then found four ways to lose a result:

| Assumption | What happened | Now |
|---|---|---|
| The handover of checkpoints is enough | It requires one other holder, since a checkpoint can be recomputed. A drain left 18 of 158 blocks with one copy. | A leaver stays until a block has two copies. |
| A holder that has a block's label has the block | A read deleted the damaged piece, and the label went on counting as a copy. | Such a read starts a repair. |
| A program may be published after waiting 30 s for copies | It succeeded with blocks that no live site had. | It waits, and then starts again. |
| A site that returns has its files | One with an old disk counted for 30 s. | It counts once it has named the block. |

## What is left

- A `--durable` program's output still passes through its catalog shard, since it cannot start again if a block is lost.
- Files are not scrubbed. Three copies of one block would have to be damaged, but nothing notices the first two.
- A repair passes through the catalog shard's primary, two blocks at a time. A holder could send it directly.
- The catalog sorts the index in one step of its event loop, and keeps about 170 bytes for each value.
- A client starts to read when the program has ended. It could fetch the blocks of a verified program before, and discard them if they are not confirmed.
