# The program coordinator as a state machine, and the migration of its records

`ProgramCoordinator` had a record of 19 fields, 12 of them appended by later releases. Its state was implied by four optional fields and four timers, and eight
functions restarted an attempt. Concurrent verification needed two of most of these fields, which showed which belong to a run and which to the program.

| Class | State | States |
|---|---|---|
| `ProgramCoordinator` | Submission, log, outcome, waiting clients | Uploading, running, closing, ended |
| `RunCoordinator` | Participants, task sites, totals, output | Waiting, running, confirming, stopping, finished |
| `RunVerifier` | Site partition, earlier results | |
| `DisputeTracker` | Timeouts of audit disputes | |
| `ProgramCheckpointer` | Manifest, inputs, home, the one round | |
| `RunCheckpointer` | Checkpoint, schedule, rollback | |

Every restart is `RunCoordinator::restart_attempt(reason, resume_point)`, and every outcome is `close_program()`. Each save asserts the invariants of the state.

## Upgrades

Unfinished programs used to survive an upgrade with their frames, which froze the lineage, loan and checkpoint records. They now restart from their submission, unless they are durable.

The first idea was to erase the recomputable copies on disk before a site starts. But writes are asynchronous and the load reads only synced records, and only the view knows a
shard's kind. Instead, the mark of a closed copy now has its disk format. A recomputable copy with another format counts as not closed, so its shard is abandoned exactly as after a
power cut, by code that the fault simulation already covers.

`program_migration.cpp` converts the catalog's records when a shard loads, and manifests when they are read. The new records have new keys. A manifest has no key to tell its format by,
so it starts with a zero where the old one has a size.

Durable shards stay frozen, and with them `ShardMessage` and `AttemptInfo`. That is why a run's role is in the attempt's number, and why the site filter changed its meaning but not its layout.
