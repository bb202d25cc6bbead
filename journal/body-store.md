# The body store, shared bodies and data sets

## The problem

In 0.7.0, read-only data was attracted but did not stay. The figures are from the `shared-mesh` workload below, on one host.

- The end of any program released a site's copies of all named items, and a body existed only while a copy did. A desktop beside short programs
  received one mesh up to 5.5 times, and a second program or night received all of it again.
- An input's id contains its program's id. Four programs with one mesh uploaded, replicated, archived and distributed it four times.
- A program's end sorted and scanned every entry of each catalog shard twice: 1.3 s of CPU time with a million names.
- A `neap put` during a run gave the program a mixture of two meshes, and the manual recommended that way of sharing one.

## The design

Three things were one before, and are now apart.

| Question | Answered by |
|---|---|
| Which value is current? | The item's permission, as before. A grant now carries the value's SHA-256 digest (`CacheableGrant`). |
| Who must keep the bytes? | The item's owner, or for inputs and data sets a pin in `PinnedBodies`, in the catalog shard of the digest |
| Who happens to have them? | Each site's `BodyStore`, which knows no item, version or program |

Since the store only maps a digest to bytes, it cannot be stale, and P2 needs no new argument. P7 holds because it verifies each body that it returns.

A large input, and each file of a data set, is an ordinary input whose value is a 64-byte reference. The catalog stores, archives, salvages and
relocates it without knowing that. Only the grant looks inside, and describes the referenced body instead. So binding a data set needs no new kind
of item, nothing in the module ABI, and nothing in workers, audits, lineage or checkpoints. A version of a data set is an upload of the kind that
chunked values have, with pins instead of chunks, so its expiry, its replacement and the search for orphans after a recovery are that code too.

### Later users

- **The transfer scheduler** belongs between `BodyExchange::request_body` and `BodyDownload`. Every fetch passes there after the store has missed, and
  `ChunkRedirect` already names holders without naming an item.
- **Output blocks** can be bodies with a holder of a third kind, the result. A client would read them as `get_data_set` does, from all catalog shards at once.
- **Checkpoint blocks** need a pin that survives a restart and reports when its file is synced. The store's pins are in memory, and none of its copies counts
  as saved. With such pins, `ProgramFiles` and the sharing key below would go, and a program's archive would cost no disk space of its own.
- **A logged task** can name an input by the digest in `Item::identity`, since a program's pin outlives its log.

## Options

| Decision | Chosen | Rejected, and why |
|---|---|---|
| The name of a value | A digest beside the random version | The digest as the version: it has 128 bits, and a value that returns would repeat its version. |
| Who hashes a named item | Its owner, after a client's put, a seal, or the release of a copy that was still current. Grants never wait. | Every write: hot items would pay 0.7 ms a megabyte and fill the disk with dead versions. The client alone: it misses items that programs write. |
| Where hashing runs | On the event loop, 256 KiB a step | A thread: the simulator could not run the same code. Files have a thread, apart from the checkpoints'. |
| Where equal inputs meet | In the shard of the digest | In the shard of the key, which needs no references: all 60 programs' `terrain` would be in one shard, and a renamed file would be uploaded again. |
| A body with no pin | Moves to the store of the shard's primary | Staying in the shard for days: every move of the shard would carry it, and it would need a second quota. |
| Whether servers verify an uploaded digest | No. The client adds checksums before it hashes, and they travel with the bytes. | It costs the busiest sites 0.7 s a gigabyte, and only a holder of the cluster key could lie. |
| A third copy of a stored data set | None, as for named items | Each submission would write three more copies of a 40 GB mesh before it is acknowledged. |
| The tag of a packed input | A constant, which the client refuses in users' values | Derived from the program's id, as before: equal terrains had different bodies. |

A reference to a body that a recovery has lost would make a download wait forever. So a reference records the recoveries before its pin, and a grant after
a later one reports the file as lost. That also fails programs whose files have survived; asking each body's shard would need a new message for a rare event.

Sharing the pins alone left three per-program costs. Each has a small mechanism:

| Cost | Mechanism |
|---|---|
| Clients that submit at once all upload | The first one is told to upload, and the others wait for it, 1 s and 50 ns a byte at most |
| Each program's first reader fetches from the server | The server redirects it to the first reader of an earlier program |
| Each program's archive goes to a third site | The archives of equal bodies take turns, and a holder copies the blocks from its own disk |

## Measurements

One host: three servers and three desktops with emulated office links, on four cores that also ran other work. So the evidence is bytes, as
multiples of a mesh of 64 items of 4 MiB, and not times. Each figure is one run. Those of 0.7.0 are from the study that found the problem, in which
the reuse rows had 512 MiB and Zipf reads that touched 0.8 of the mesh.

| | 0.7.0 | Now | Target |
|---|---|---|---|
| A desktop receives: first program, which reads every item | 0.81 for 0.8 | 1.02 | 1.05 |
| The same, second program | 0.82 | 0.017, all reads from memory | 0.02 |
| The same, after all desktops have left and rejoined | 0.82 | 0.017, all reads from disk | 0.02 |
| Four concurrent readers of named items: each desktop receives; the servers send | 1.9; 2.4 | 1.09; 1.01 | |
| Four programs with equal inputs: the servers send | 19.6 | 3.12 | 3 |
| The same: each desktop receives; archives written | 4.7; 15.1 | 1.23; 9.5 to 12 | |

The remaining 0.017 is the traffic of 1,920 tasks. The servers' three meshes are one for the backups, one for the third copies and one for the readers. The
three mechanisms above were built together, so their separate gains are not measured.

In one run with Zipf reads, on a host whose disk was saturated, a second night fetched 0.12 meshes, although the first two programs had fetched 1.02. A leave
does not wait for the cache's writes, which is the likely cause.

With 200,000 names, the three servers use 66 ms of CPU time for each one-task program, idle time included, against 161 ms in 0.7.0 (one run each).

### The night's submission

Each large input now takes three saved requests instead of one: the query, the body and the reference. The queries first ran only 8 MiB and 64 requests
ahead of the uploads. On separate machines, the 60 submissions of an eighth of the night then took 26 s, against 13.5 s in 0.7.0, and the largest alone 5.0 s
against 1.9 s. A query's reply waits for its shard's other saves, so that lookahead allowed 8 MiB for each round of saves. It is now 64 MiB and 256 requests.

| Last submission of a night on six sites, one host with three cores | Three runs |
|---|---|
| 0.7.0, alternating with the next row | 3.9, 3.3, 4.1 s |
| Lookahead of 8 MiB | 4.5, 4.6, 4.6 s |
| Lookahead of 64 MiB, minutes later and perhaps on a quieter host | 3.3, 3.1, 2.7 s |

The larger lookahead has not been measured on separate machines. If submission is still slower there, answer a missing body without waiting for a save, since
that reply promises nothing, and send one shard's references in one request.

## Wrong guesses

- The tree of a referenced body excluded the holders on the site of the input's owner, but downloads skip those on the site of the body. Reaching 400 simulated
  sites took 3.10 transfers, and 2.12 once the two agreed.
- A reserve of free space does not make a cache harmless. The catalog could still fill the disk and end the site, so the cache is now emptied when others need
  the space. Writing a file also copied the whole body to memory that cannot spill, which 64 MiB bodies made visible.
- A skipped upload also shortened the client's wait for the third copy, which was derived from the upload's duration. It now follows the bytes.
- Including `data_set.h` in `neap.h` recompiled every module in all its variants, for a header that few need. It is a separate include.
- A test that destroyed both replicas of a body's shard hung, because one program's record was in the same two sites, and a program that has never had a
  checkpoint is not adopted. That limit is older than this design.

## What is left

- A server's archive of a program's inputs is on its disk once for each program, and a server that spills keeps a second copy of its bodies.
- Frames do not go to the sites that have their bodies, and a site serves others only the bodies that a program there still uses.
- The use order of files is lost in a restart, after which the oldest file goes first.
