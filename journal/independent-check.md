# An independent check of the promises

The check read `src/memory`, `src/dataflow`, the client, the sandbox, most of `src/platform/real`, the flood tool's GDAL
calls and every caveat in `docs/`. It did not read `src/replication`, Raft or the memory cap. Its list of promises is
`docs/promises.md`.

## Faults

"Reproduced" means that a test failed before the fix. The others were found by reading.

| Fault | Found | Fix |
|---|---|---|
| A 1 MiB range write with 256 small later ones aborted the site: each piece of the split range was encoded with the whole buffer | Reproduced | Only live bytes are encoded |
| The same kind: parked messages, depth marks, range writes and fired keys could each outgrow a record | Reading | One record for each parked message; bounds on the others |
| A read of an empty range saw whether the item exists but left no depth mark, so a racy program succeeded | Reproduced | Existence has a mark of its own |
| A put that was refused as sealed was not remembered, so another copy of it could take effect | Reproduced | The write history keeps refusals |
| The same kind: a retried `remove` could be refused while another copy was on its way | Reading | Its outcome is reported as unknown |
| After a race between range writes, the owner served the merged value until the failure spread | Reading | The item stalls |
| A primary whose date was a month ahead deleted results | Reading | Ages are sums of timer intervals |
| The chunks of a large value leaked for good if its client died | A caveat | `upload_table.h` |
| A task could overwrite a manifest, which leaked its chunks | Reproduced | The task fails |
| An idle client was lost once the sites that it knew had left | Review 4 below | A leaver names members, and the client reconnects |
| `rdtsc`, `rdrand`, `cpuid` and approximate reciprocals were accepted | A caveat | The module's build fails |
| One AES-GCM key served a connection for ever; RFC 8446 allows about 390 GB | Reading | A key update every 2^18 writes |
| A key file was read with one `read`, which a pipe may cut short | Reading | A loop |
| Only the last of several new directories was synced | Reading | Each is synced |
| An inherited, ignored `SIGCHLD` made a killed worker look like `exit(0)` | Reading | The site resets it |
| A decoded element count was bounded by the message's bytes, but all elements were then constructed at once, at up to hundreds of bytes each | Reading | A vector reserves at most 8 bytes for each remaining byte, and grows as elements are decoded |
| A test type was named `neap::WriteHistory`, like a product type | `check_definitions.py` | Renamed |

On an older commit, that script also reports `FrameHeader`, `FrameKind` and `Hello`.

These fixes have no test of their own: the bound on fired keys, the stall after a merge, the retried `remove`, the
directory sync and `SIGCHLD`.

The seeded simulation missed the first two rows because its values are small. It missed the expiry because its clock
offsets are at most a day.

## Caveats that remain

- A worker can read other programs' buffers. That takes a hostile module, and key holders are trusted. An arena for each
  program would need a copy of every body that arrives from the network.
- Mutable globals can change the output. Write protection would break `static const` locals, which are initialized on
  first use, and restoring the data segment would break suspended tasks. They are a stated condition of P3.
- `list` can omit a name that a program has just created, since the name travels in a later message than the ownership.
- A clock that is far behind can make writes fail once a write history is full. None is applied twice.
- A disk from before the second site joined can start the cluster again, unless `--join` names another member.
- A wildcard `--listen` advertises the host name. A name that does not resolve costs availability, and is a stated limit.
- `delete` of a missing name exits 0, and its JSON says so. A refused `leave` changes nothing and exits non-zero.

No faulty schedule was found in deferred checkpoints, termination detection, batched updates or eviction.

## Fault tests that were changed after they failed

1. `AnySiteMayDieWheneverNoShardIsUnderReplicated`: as strict. It checks every 0, the first one too, against the hosts
   that really run.
2. Racy programs: weaker than needed. Only two range writes of equal depth can escape detection, when a deeper one
   supersedes them. Every other conflict of equal depth must now fail again, whatever its output.
3. A late write of unknown outcome: as strict. The item is read into the history, so only such a write can explain it,
   and the whole leak check runs afterwards.
4. `AStencilSpreadsOverAStormAndSurvivesADrain`: weaker, and it hid a fault. A waiting client learns members with every
   ping, but an idle one learned none. The test drains sites 0 to 199 again.
5. The slow site: the split is right, since `clock_rate` did not slow a task. But a slow site that never got a tile would
   have passed, so the test now demands that it works. Only the slow link test covers a site that slows down later.

## Structure

A frame passes through `FrameGraph`, `ReadyQueue`, `FrameRunner`, `Transaction` and the executor, and a put through
`ClientSession`, `ClientService`, `Gateway`, `CatalogShard` and `NameTable`. Both paths are direct. A search for repeated
code found lists of fields and constants, and no protocol logic. Two things remain: `src/dataflow` holds the catalog,
frames and stealing in one directory, and `Descriptor` and `FileDescriptor` both own a descriptor.
