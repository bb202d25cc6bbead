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

These fixes had no test of their own: the bound on fired keys, the stall after a merge, the retried `remove`, the
directory sync and `SIGCHLD`. Three have one now: `AnchorLimits.TooManyRunsOfFiredKeysFailOnlyTheirProgram`,
`Program.ValueOfRacingRangeWritesReachesNoTask` and `test_site_that_inherits_an_ignored_sigchld_learns_how_a_worker_ended`.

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

# The second check

It read `src/replication`, Raft, the memory cap, and the runtime changes after `b3245f2`: lineage, incomplete backups,
permission trees, sibling batches, put parts, direct routes, the sole voter's guard, handshake threads and the body exchange.
Of the flood changes it read the tasks and the packing, but not the kernels or the input files.

## Faults

| Fault | Found | Fix |
|---|---|---|
| Tasks run on while a shard has no backup and cuts no batch, and the lineage log kept every task's inputs: 139 MB in 23 simulated seconds | Reproduced | Logging stops at 64 MiB until the next batch |
| The same kind, older: each item or anchor that came and went left its id behind | Reproduced | Both tables keep net changes only |
| `Rewrite::allocate_elements` returned old memory: a program printed 1419 instead of 42. A worker's arena serves one program, so no other program's data was in it | Reproduced | It zeroes. The flood tasks call `allocate_uninitialized_elements` |
| The store derived its map's address from a page number on disk. If that was damaged while the site ran, `MADV_DONTNEED` went to another range | Reproduced: the damage was accepted | The address must hold LMDB's first page |
| A disk copy from between `neap recover` with one survivor and the next join kept its history id, so its views could mix with the cluster's | A caveat | A forced recovery starts a new history |
| That fix accepted any view with more recoveries. So `neap recover` on a second history replaced the views of the first, which has the data | Reproduced: the run ended in an exception | Each message names the histories before its recoveries |
| A blocked write sorted all item ids once a second for each suspect shard | Reading | A scan with no sort |
| A replay with a wrong checksum was reported as a site without workers | Reading | The message covers both |

Three suspicions were wrong, and their tests stay:

- An undefined byte in a flood task's output would restart the forecast after each crash. 365 tasks that were replayed in
  memory with other contents all matched (`ForecastReplayTest`).
- A move in two steps might replay tasks with no crash. None did in 12 seeds of joins and overlapping leaves.
- In 1,500 seeds of `simulate_faults`, 43 replayed a task and none fetched from a predecessor, so faults might hide where the
  two meet. `OverlappingRepair` aims at that on slow links. In 1,296 seeds it found no restart, wrong result or leak. Its first
  version also demanded a replay in every seed, which 2 seeds lacked; it now demands two a seed on average.

## Caveats that remain

- A replay holds all its messages, so backpressure does not reach a producer until it ends.
- An erased cluster cannot be told from a new one.

## Tests and checks that were changed

These are the changes from `b3245f2` to `0f9ceef`.

| Change | Verdict |
|---|---|
| `no_lost_frames` permitted every loss in a seed in which a blocked write timed out | **Weaker.** It now permits only the loss of a shard that was suspect to that site |
| The cluster test of a blocked `put` no longer checks its explanation | As strict: `BlockedWrite` checks it, and the limit fell from 280 s to 120 s |
| Half of the simulated puts use parts, and may fail with "not found" | As strict: the history check demands that such a put had no effect |
| Sites stop when the cluster is erased | Stricter: each election of an old sole voter is checked, and the stop needs a seed with unlimited disk loss |
| Sites may leave during the repair of a lost disk, but not in a seed with pauses or network faults | Stricter: before, none could |
| Released sites stay away with a sole voter too; `is_stable` waits for a requested leave | Stricter |
| New workloads, faults and limits change what each seed does | As strict. The old workloads remain, `stencil` at a share of 4.3% instead of 5.6%. The seeds in `failed_seeds.txt` no longer repeat their faults; the directed tests do |
| `skipped_named_invalidation` skips two assertions | As strict: only under that defect, which `linearizability` must still catch |
| The two fault tests of `SealedInput` hit 2 holders near the root instead of 10 or 19 by index, and allowed 8 transfers instead of 6 | **Weaker** in the limit, which is 6 again; they take 4.0 and 4.1. The new targets are better, since the old ones could all be leaves |
| `AClientWhosePartsExpireSendsTheValueWhole` waits for a second expiry | As strict: with a smaller window, parts follow the pause, and they too must go |
| An isolated reader, and sites that offload, in `simulate_faults` | Stricter |
| `LargeShardIsCopiedAtTheRateOfTheLink` | Stricter: the same limit for the copy, and 100 ms for the stall |
| The spill failure test uses a site without workers | As strict: it demands the spill error. A site with workers is no longer covered, but could pass with another error before |
| A burst of handshakes is checked by CPU share, not by passes of the loop | As strict for the new design: on the loop the share is 1 |
| The sole voter of the life cycle test has itself as a seed; Raft schedules with closures; a request count with parts; an error text | As strict: the old Raft schedules are unchanged, and the count is exact |
| The hot item tests moved to 150 and 300 sites, and dropped the message ratio of 3 at 75 sites | **Weaker** in that, and restored. They also dropped the comparison with 16 sites, for which they now bound the efficiency |
| The disabled stencil test on 420 sites demands 85%, not 90% | Looser. It is a speed test with no faults, and was not run or restored |
| `test_dry_tiles_cost_no_tasks` allows 1/6 of the tiles, not 1/8 | Looser by design, and no fault test: planning four rounds ahead widens the margin to as many as 64 of the 400 tiles |
| The flood test of 128-step rounds became one of strips; the packing test has new data and allows 1,500 bytes, not 1,300 | No fault tests. Rounds have at most 64 steps now, and both still demand exact equality |

## Structure

The layers have no cycle. The one include that runs upwards is the client library's local site. Three files tested whether a
mutation affects a key, which is now `Mutation::affects_key`.

## Test changes after the second audit

Each was reviewed by someone other than its author.

| Change | Verdict |
|---|---|
| `no_lost_frames` excuses only shards that were suspect when a write timed out | Stricter than before, and looser than with no excuse |
| `InvalidProgramsFailWithTheCause` repeats a program until its free is remote | As strict: every run must fail, and a remote one must name the cause |
| `CommutativeWritesRunAtTheOwner` allows 150 migrations instead of 100 | Looser. It is not a fault test; the count was 102 |
| `LogIsBoundedWhileTheShardHasNoBackup` has tokens of 1,000 bytes instead of 2,000 | As strict: they must stay under the attachment size, which was halved |

# The third check

It read the runtime changes from `d79131b` to `ae0de01`, and the flood tool, tasks and halos, but not the flood kernels or
`bench/`.

## Faults

| Fault | Found | Fix |
|---|---|---|
| An attempt that ended during its replay left its stubs' channels paused until their next packet, with any other program's messages behind them | Reproduced in 14 of 16 seeds | Its end resumes the channels |
| A shard's recorded size could stay too large, which kept its standby and the deleted values in it: the shard shrank while a report was pending, or a late copy of a report undid a later one | Reproduced: 3 of 1,200 seeds failed a new leak check | The primary compares the size after each view, and forgets a decided report |
| A runaway write from an output block could fill 64 GiB of shared memory, which the worker's death does not free | Reading | A guard follows each block |
| A corrupt call count of a fused task made the site loop up to 2^32 times | Reading | The plan bounds it |
| A chained worker's task was never recalled from behind another program's long task | Reading | It is recalled |
| The manual described sibling batches and held messages, and not what a standby costs | Reading | Corrected |

The simulation missed the first row because any later message on the channel ends the pause. So did a first test, which ran a
second stencil beside the cancelled one. The test that failed has no further traffic.

Two searches found nothing. 300 random forecasts, with odd grid sizes, tiles from 16 cells, rounds of 1 to 64 steps and small
storms, equalled the sequential driver's files. 5,000 fresh fault seeds passed, and reached every fault point that was new by then.

## Caveats that remain

- A stray write can corrupt its own program's committed items. Like uninitialized memory, that is a stated condition of P3.
- A standby keeps a deleted value until its next refresh, or until the shard becomes small.
- `OverlayRouter` restarts a peer's streams whenever it sees another process of that site, so around a restart it may repeat or
  drop a message. This was not reproduced. Its two users, channels and stealing, tolerate both.

## Tests and checks that were changed

| Change | Verdict |
|---|---|
| `no_leak` exempts a standby's copy | **Weaker**, and it hid the second fault. It now demands that the recorded size, on which the standby depends, is true |
| `is_replicated` counts standby copies | As strict: the count is still exact |
| `simulate_faults` draws eight more settings; `RandomFaultTest` has standbys | Stricter. The earlier draws are unchanged |
| `OverlappingRepair` aims at `delivery_paused` instead of `message_held` | As strict: it is the same step |
| `JoinStorm` allows a median of 350 messages, not 250, and a maximum of 10 for each site, not 12 | Looser in the median, which now counts hops, and stricter in the maximum. It is no fault test |
| `Night`: members have unequal lengths and start on one site; speeds follow a fixed cycle; churn has its own generator; 0.75, not 0.65 | Stricter. The disabled eighth has 1,900 longer rounds and demands 0.92, so its figures are not comparable |
| `ForecastExecutor` checksums sizes instead of 64 bytes | As strict: its bodies differ only in size, and `Lineage` hashes real ones |
| `Stencil` demands 0.94 and 0.9, not 0.9 and 0.85; the new `HotItems` test 0.65, not 0.55 | Stricter |
| `Drain` demands 0.75 and 1.25, not 0.65 and 2, and a divided part instead of an evacuation | Stricter in its limits. Only the fault seeds still reach the timed evacuation: 50 of 5,000 |
| `Accumulation` counts fused tasks instead of batches | As strict |
| Two idle connection tests retain no connection | As strict: that is their old setting, and a new test covers retention |
| `WorkerStartsItsSuccessorWithoutTheSite` asks the kernel whether the successor ran; the arena tests use 2 MiB bodies | As strict |
| The halo test adds an unchanged round and a lower size; the largest tile includes halos | Stricter |

## Structure

The paths of a frame and of a write are still direct, and the layers have no cycle. `ShardAttempt` took the replay out of
`WorkShard`, which is simpler for it. `FrameRunner` is the largest file, and should be split before it gets a third kind of
batch. `FusedHost` and `TaskHost` both derive frame ids, and must agree. "Standby" names both a shard's third copy and a site
that stays up with no workers.

# The changes from 0.1.0 to 0.2.0

The reviewer wrote none of these changes. The check covers the tests that were changed up to the first versions of
checkpoints, loans and the placement plan.

## Tests that were changed

| Change | Verdict |
|---|---|
| The analytic flood wave's front may be 40 m off, not 30 | **Weaker**, and only partly restored: see below |
| `no_leak` skipped every record with a damaged header | **Weaker**: most leaks show in the key. It now skips only a damaged state of a named item, which it must decode |
| The clone fault restarted the emptied copy instead of removing its machine | **Weaker**: no copy vanished for good. The machine is removed again unless there is a sole voter |
| `EachDeltaCountsOnce...` summed its fault points over the old workload and a new one | **Weaker**: the old one needed to reach none. It must again |
| `SilentConnectionHoldsItsSlot...` became a check of the log alone | **Weaker**. The socket must close, and a client is then served with one slot. That a client no longer waits for the slot is intended, and has a new test |
| `monitor_test` has new estimates | **Weaker** only in that programs with no deadline were not shown to queue last or to share a busy pool. Restored with the old figures |
| `no_lost_frames` permits the loss of a shard for which a rollback has waited | **Weaker by design**: checkpoints abandon a shard after seconds. The fault seeds cannot tell a wait that is too short; only `WaitsForAbsentMachinesAsLongAsARollbackWouldCost` bounds it |
| Outages after checkpoints were added to seeds that had no crash | **Weaker**: they turned `no_lost_frames` off. They now follow only an earlier crash |
| `loss_bound` skipped every seed with a faulty site | **Weaker** than needed. It now permits a loss only if a wrong result is counted during the check |
| `BlockedWrite` and `OverlappingRepair` set `max_progress_loss` to an hour | As strict for their old subject. They no longer run with the default, under which a program rolls back instead of waiting |
| Two `Locality` tests of `select_anchors` were deleted; `Drain` and `Night` name the plan's fault points | The function is gone, and the limits of the others are unchanged |
| `no_leak` lists `he`, `hf` and `hs` as lasting | As strict: the records are new. The two logs have a fixed length, and a site's record goes with the site. `hp` is still a leak |
| `one_owner` skips damaged states, and the inputs of a relocated program | As strict for every fault of 0.1.0. A damaged state cannot be decoded, and inputs never change |
| Two `Lineage` tests turn audits off | As strict: that is their old setting, and only for the module that is irreproducible on purpose |
| `DistortedAndRotatedRastersAreRejected` uses a sinusoidal projection, not Web Mercator | As strict: Web Mercator is now scaled, and `test_flood_rasters.py` checks both its scale and its refusal |
| `DownloadThatFails...` no longer counts end callbacks | As strict: the callback is gone, and `test_forecast_whose_files_cannot_be_written_stays_collectable` checks its replacement |
| The arena test touches its block; the scripted module gets its process id and its counter in other ways; `ForecastExecutor` derives from `ModelledExecutor`; boundary tests use the fastest kernel; fault points were renamed | As strict |
| `FailoverRecomputesTokens...` has 60 seeds, not 40; `Churn` allows 10 times the median, not 15; `TilesThatBecomeActiveAgain...` runs on real workers | Stricter |

### The analytic flood wave

| n | u (m/s) | RMS error, 0.1.0 | Now | Front (exact: 1,800 m), 0.1.0 | Now |
|---|---|---|---|---|---|
| 0.03 | 0.25 | 1.0 cm | 0.13 cm | 1,800 m | 1,820 m |
| 0.1 | 0.25 | 1.1 cm | 0.78 cm | 1,830 m | 1,840 m |
| 0.03 | 0.5 | 3.5 cm | 1.09 cm | 1,780 m | 1,800 m |
| 0.1 | 0.5 | 3.5 cm | 0.79 cm | 1,820 m | 1,830 m |

The old figures are those of [flood-forecaster.md](flood-forecaster.md). The new scheme's depths are more accurate, and its
front is one or two cells further ahead. In the second case, 2.6 cm of water lie in a cell that the old bound requires to
have under 1 cm, so that bound cannot return without a change of the scheme. The test demands 30 m again in the other cases,
under 3 cm in that cell, and an RMS error of 1.5 cm instead of 3.1 to 6.5 cm.

## The stall of seed 500277

It is a stated limit. The only voter lost power just after its disk was cloned, the simulation removed the copy's machine,
and the voter restarted with that machine among its seeds. It must wait, since any seed may know a second voter, and it
names the address and the remedy. The run predates the change of the clone fault above.

## The worker's threads

Reading `ThreadTeam`, `ChunkHashes` and their use of `ModuleState` found no race or deadlock. `thread_team_test` runs the first two
under TSan, which cannot start in the sandbox. A write to released elements fails its program and ends no site, also with
`--durable`. Two limits remain:

- A range hashes its input rows when it has passed them, though the range above it may read the first of them later. Damage in
  those milliseconds is not detected, like damage to a task's scratch memory.
- A part that holds a lock of its own across `claim_next_part()` can be paused with it. The contract forbids such shared state.

`check_definitions.py` found two types named `neap::LoadReport`, both with an encoder.

## Tests that were changed after commit dca726f

A second reviewer checked these, and wrote only the last three.

| Change | Verdict |
|---|---|
| `loss_bound` runs in seeds with a faulty site, and permits a loss only after a new wrong result | Stricter |
| Outages after checkpoints follow only an earlier crash | Stricter for `no_lost_frames`, at the cost of fewer seeds with such outages |
| `two_holders` also checks loans, and must find the defect `released_loan` | Stricter |
| Fault seeds draw `lag_exponent`, `crash_stall_s` and `min_body_bytes`; the middle `transfer_time_factor` follows the default | Stricter: the extremes are unchanged |
| Three kinds of worker fault each join 15% of the seeds | Stricter in coverage. In 39% of the seeds the fault sequence changes, so a seed of `SeedsThatOnceFailed` need not repeat the run that failed |
| A retried task shares the start and request times of its first run in the history | As strict: it gets the first run's answers, and a task that is not retried keeps its own times |
| `TokenBatcher.BoundsTheDelay` has backlogs of 5 and 8, not 6 and 20 | As strict: the divisor went from 8 to 2 on purpose, and both delays are still exact |
| `is_damaged` became `error_kind`; `LoadRequest` became `PartLoadRequest`; `thread_team_test` gets a source file from a library | As strict |
| The golden files of version 2 changed | As strict: version 2 is not released, and those of version 1 are unchanged |
| `ModelledExecutor` charges a joining thread 2% of the modelled duration, not of the duration with earlier charges | A correction of the model. Tasks that threads join often are cheaper; no limit changed |
| `EachDeltaCountsOnce...` runs up to 240 seeds if its first 24 miss a fault point | The first 24 and every assertion are unchanged. They gave the right output but no longer reached a redirection, which is rare since requests for predicted hot items go straight to a relay |
| After the faults end, broken workers run a verified program normally in a pool of three sites, not only of two | Weaker, by a third reviewer's verdict, and now a stated limit of P8. In seed 628 one site computed wrongly, so the third run could use only the site that stayed slow, and it was still running at the timeout. Other programs, the timeout and the seeds without worker faults are unchanged |
| `test_a_program_restarts_while...` demands a higher rollback count, which includes restarts, instead of a higher attempt number | The old assertion was wrong if the search for a pair of sites outlasted the first checkpoint: the program then rightly rolls back within its attempt. The output and the timeouts are unchanged. Both paths were run, the second with a temporary delay |

## Fault tests that were changed for P8 after 0.2.0

Their author lists them here. The verdicts follow below.

| Change | Reason |
|---|---|
| Broken workers run a program normally only if fewer than two other sites compute it correctly | Stricter than before, when any pool of three was exempt for the verified program. The remaining case has no solution |
| The program of `loss_bound` may outlast 10 minutes, if each minute from the tenth on commits the tasks of one worker at the maximum task duration | The timeout was wrong: in seed 90002292, both workers were busy throughout it. A stall still fails after 10 minutes |
| `SlowSite` has slowdowns of 3, 4 and 10 for all shapes; the random placement test has zones | Stricter |

# The changes from 0.2.0 to 0.3.0

The reviewer wrote none of these changes, except the last row.

## Tests that were changed

| Change | Verdict |
|---|---|
| `loss_bound` lets its program outlast 10 minutes | The old timeout was wrong, but the change was **weaker** than needed: a program could stall for its first 9 minutes. It must now have 8 minutes of one worker's tasks after 10 |
| `AnAnchorsWorkFollowsAChange...` has 600 rounds, not 200 | **Weaker by design**: the smoothing time went from 1 to 3 s, so an estimate takes 12 s to follow a change, not 4. The old case runs again, with the old smoothing time |
| The random placement test gives each site a zone | **Weaker**: pools without zones were no longer covered. Both kinds run now |
| The frame reader's fuzz target counts bytes instead of the read budget | **Weaker**: the budget was no longer checked. It must fall by at least the bytes read |
| `test_checkpoints.py` flips the byte whose offset is the size of the contents, instead of replacing the last byte | As strict: that byte is always covered by a checksum or is the size, and the last one is now padding |
| Broken workers run normally only if fewer than two other sites are correct | Stricter |
| `SlowSite` has slowdowns of 3, 4 and 10 for all shapes; `Lineage` demands three more fault points; `test_shapes`, `test_upgrade`, `FinishEstimate` and `WireInput` have more cases; the golden files of version 2 are frozen | Stricter |
| Fault seeds draw `withholds_unsaved_tokens` and other placement parameters, and evict inputs after 20 ms | Stricter in coverage. The earlier draws of a scenario are unchanged, but its placement parameters differ |
| `FinishEstimate` counts the profile's units, not 1,000; `released_cluster.py` adds a program; `RetryFixture` takes limits; spill allocators have a further parameter | As strict |
| A large simulated message costs its CPU time as it crosses the link; `ModelledExecutor` filters preemption as the workers do | Changes of the model, with no change of a limit. Simulated figures are not comparable with those of 0.2.0 |
| `AShuffleFetchesFewBucketsTwice` demands an efficiency of 0.4, not 0.5 | **Weaker**, and not restored. It is new in 0.3.0 and no fault test; its author measured 0.48 to 0.60 over several seeds |
| Fault seeds draw a huge directory block instead of `min_directory_shard_count` | As strict: the setting is gone, and one draw still selects between the two kinds of directory |
| Slowdowns are fractions, and `SlowSite` adds 2; `CoreTable` tests name a phase; test terrain has an explicit NetCDF format; `ColdBuffersSpillFirst...` sizes its blocks by the available memory | As strict |
| `DamagedTaskValue` also damages the next value if the chosen one belongs to an audit | **Awaits a review.** The 302nd item had become an audit's input. The audit failed and the output was right, but no shard had a reason to revert. The first damage and all assertions are unchanged |

## Faults

Reading the new protocols found no fault: speculation, word packing, parked envelopes, replays during loan fetches, pushed
bodies, reused checkpoint files, spilling, eviction, spare output blocks and the rows at a cut. Fresh fault seeds found the first
two faults below, and a wrong guess at the second found the third. The chaos test found the last. None gave a wrong answer.

| Fault | Fix |
|---|---|
| An auditor decoded a record of its backup without verifying it, so a flipped bit ended the site (seed 770005613) | The record counts as absent |
| The catalog served a damaged module to an auditor. The receiver dropped the connection and asked again, every 40 ms, which starved a checkpoint and broke the loss bound (seed 770005246) | The reply is verified and repaired like an item's |
| A checkpoint sent damaged blocks in the same way. A damaged input that no task read blocked all checkpoints until it was scrubbed | The upload fails at once, and its shard repairs the value |
| A site ended with SIGSEGV if its worker pool recalled a queued task while that task's run on another site waited for an item. No simulated executor recalled tasks | The task stays queued |

With a temporary executor that recalled one task in 16, 1,200 further fault seeds passed. The fault seeds do not recall tasks,
since their history recorder assumes that a task starts on its own site first.

## A durable program that crawled

`accumulation_rounds` with `--durable` once took 40 ms for each round of 13 tiny tasks on three idle sites. A simulation with
8 ms for a disk sync showed two stable states, and neither needs an upgrade. The times are for 600 rounds, with tasks of 30 to 60 µs.

| | Seed 1 | Seed 2 | Seed 3 | Steals |
|---|---|---|---|---|
| Before | 55.8 s | 67.4 s | 54.5 s | 1,058 to 1,201 |
| Durable frames are stolen only after four save times, not 1 ms | 0.9 s | 65.1 s | 0.9 s | 6 to 11 |
| Also, an item moves to a shard that alone has used it for four rounds | 0.9 s | 2.2 s | 0.9 s | 6 to 11 |

In the first state, frames waited for the syncs that the last steal had caused, and so were stolen again. In the second, the
program had moved and its arrays had not, since neither a read nor an accumulation asks for ownership.
