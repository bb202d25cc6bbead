# Active backups: a model, an assignment and a build plan

A verified forecast runs twice, and each run also ships its tiles to a backup that never uses them. An *active backup* would instead repeat each task of
its primary as the log arrives. On eight real sites, a prototype halved the bytes but saved only 1 to 2% of the time. The open questions were whether it wins at the night's scale, with
churn and with speeds that differ by 2 times, and how backups should be assigned. **Every figure here is simulated.** [What was then built](active-backups.md) differs from the plan below in several steps.

## Two models

**The engine.** `simulate_night` ran the real sites of 47c9845 with an emulation, which is not part of the product:

- Each committed task runs again on the site that the view names as its backup, at that site's speed and with the daemon's cost for a task.
- A repetition fills an idle worker. From an age of 250 ms it takes up to an equal share of the workers. The primary pauses at a lag of 0.5 s, or 8 s during a repair.
- A flush to the backup costs nothing, and neither does the replay of a task that it has repeated. There are no audits and no loans.
- Catch-ups, moved tiles, checkpoints and evacuations cost what they do today. No digest is compared, and a checkpoint does not wait for its confirmation.

It ran an eighth of the night, which [stands for the whole](night-simulation.md#the-full-night): `--round-stride 4 --speed-ratio 2`, on 52 sites. All tasks were repeated in every run.

**The placement alone.** The engine takes over an hour for a verified night on 420 sites. So a second model ran only `plan_placement()` through that night's churn, with replicas
that move at once. Each site divides its speed equally between itself and its primaries, and a primary runs at the slower of its two shares.

## Assignments

On 420 sites, as the mean of five seeds. Capacity is a share of the pool's, after the drain. Copies are those of backups and shards, with 30 GB of state.

| Assignment | Capacity, equal speeds | Capacity, speeds 1 to 2 | Copied in the storm | In the drain |
|---|---|---|---|---|
| 0.7.0: balanced by shards and bytes | 87% | 79% | 1 GB | 40 GB |
| **Chain: a repair prefers the partner, then the least used site** | 99% | 88% | 1 GB | 40 GB |
| Strict ring | 100% | 89% | 3 GB | 40 GB |
| Mutual pairs | 100% | 88% | 1 GB | 50 GB |
| Pairs within 1.3 times of speed | 100% | 94% | 5 GB | 52 GB |
| Ring sorted by speed | 100% | 98% | 53 GB | 40 GB |

- **The storm breaks nothing.** Under 0.7.0 each newcomer's backup is already the previous newcomer. A strict ring inserts it behind the youngest site, which has no state yet.
- **The drain is what ruins 0.7.0's assignment**, since it counts shards, and a site that inherits some gives them to several backups.
- **A ring repairs itself, and pairs do not.** When A leaves P → A → B, B takes over A's shard and is free to be P's backup. The survivor of a pair must burden a third site until
  another pair breaks, and then copy its state again. With 10 of 40 GB more, that is pessimistic, since the model completes every copy.

In the engine, with seed 41 and, after the semicolon, seed 1:

| Design | Makespan, s | Efficiency, % | Idle, % | Sent before packing, GB |
|---|---|---|---|---|
| **Two concurrent runs**, with the flushes and audits of 0.7.0 | 409; 402 | 27.0; 27.5 | 4; 4 | 393; 404 |
| The same, with a flush about as rare as the parameters allow | 389 | 28.3 | 3 | 285 |
| The same, with the flush policy and audits of this release | 391 | 28.1 | 3 | 314 |
| Active, 0.7.0's assignment; plans count the partner | 429; 399 | 26.0; 27.7 | 16; 13 | 189; 185 |
| Active, chain; plans count the partner | 403; 386 | 27.5; 28.5 | 13; 11 | 181; 192 |
| Active, strict ring; plans count the partner | 380 | 28.9 | 9 | 179 |
| Active, mutual pairs; plans count the partner | 416 | 26.7 | 14 | 183 |
| Active, pairs by speed; plans count the partner | 382 | 28.7 | 9 | 195 |
| Active, ring by speed; plans count the partner | 367 | 29.7 | 7 | 181 |
| **Active, ring by speed** | 366; 358 | 29.8; 30.4 | 6; 6 | 184; 177 |
| The same, with four times the lag | 389 | 28.3 | 11 | 180 |
| The same; overdue repetitions may take all workers | 382 | 28.8 | 10 | 176 |

Each cell is one run. Two builds of one design differed by up to 3%, so smaller differences mean nothing. Speeds came from an oracle, at the join.
The two runs are the real implementation. The 28 sites that stay do most of the work, so one point of efficiency is about 15 s.

## The choice

**Active backups win only with a good assignment.** With that of 0.7.0 they are no faster than two runs, and with a ring sorted by speed they are 11% faster.
Against two runs with this release's flushes and audits, which is the fair comparison, **they are 6% faster and send 41% fewer bytes.** That rests on one seed, and on an emulation that leaves out the
cost of digests and of the checks of step 6. The gain is in the daemons and the kernel: 0.21 s for each sequential second and execution, against 0.39 s with 0.7.0's flushes. They give a part of it back in
idle cores, 6% against 4%, since primaries pause for their backups 16% of the time.

- **Use a ring sorted by speed.** Sorting is worth about 4%, and costs 53 GB in the storm. A real site learns its speed only after it has worked, so expect less.
- **Mutual pairs gain nothing here.** The emulation leaves out their one advantage, that a halo inside a pair crosses the link once. That applies only to a member whose
  neighbouring parts are on the two sites, and no plan prefers that.
- **Plans need not count the partner** once the ring is sorted: 366 against 367 s. With the assignment of 0.7.0, it lowered the idle share from 22% in an earlier build to 16%.
- **A longer lag is worse.** A primary then runs ahead and pauses for longer, and its neighbours wait for tokens.
- **Repetitions must not take all workers.** The backup's own parts of large members then stall.

**The prediction for the full night** is about 365 s against 390 s, and 1.5 TB before packing against 2.5 TB. That is 6.4 MB for each sequential second and
execution, where the target is 2 MB after packing. Of the eighth's 184 GB, 58 are channels, 39 the log (mostly halos that loans had kept out of it), 41 moved tiles and catch-ups, and 38 checkpoints.
So neither design reaches 255 s by itself. Workers still take 1.30 s for each sequential second, which alone caps the efficiency at 38%.

**The chain is now in `shard_placement`.** It changes only where a new backup goes, so it copies nothing more, and it prefers sites with workers. Unverified nights took 185 and 184 s with it, against
188 and 184 s, and sent 160 and 158 GB against 159 and 160. In the engine it falls short of the strict ring: a restarted site adopts a shard, its old backup then has two primaries, and nothing
moves a backup to mend that. Step 9 below does, and adds the speeds.

A first version of the chain reached only 90% of the capacity. The limit of one backup above the average, and then the rule that prefers the site with the fewest incoming bytes, each sent a
site's second shard away from its partner.

## The invariant, corrected

The design said that a record is erased only after two sites agreed on it "and on every task that it depends on". Across shards, that
would need confirmations to travel along the channels. It is not needed. Erasing a record only gives up the repetition of that record, and an
unconfirmed ancestor in another shard is still in that shard's log. So there are two rules:

1. **A shard erases a record** only after two different sites gave the same digest for it and for all earlier records of the attempt in that shard.
2. **A checkpoint or an outcome** waits until rule 1 holds in every shard for the tasks before its cut. A consistent cut contains all
   ancestors of its tasks, so this gives the transitive rule where it matters.

`tests/models/active_backup.pml` checks both for one shard with two chained tasks, three sites, one wrong computation on any site, a
checkpoint, and two failovers, swaps or new backups: 5.0 million states, with no error and no run that ends unpublished. The other
shards are only a consumer of its last token, so the closure of a cut is assumed and not checked. It catches 12 mutations. Five of them are what
today's code would do if it were reused as it is:

| Mutation | Today's code |
|---|---|
| `flushed_at_swap` | `Mode::kMoving` and `kSaving` save the primary's outputs and erase the log. So does `collect_changes()` whenever the outputs are smaller than the log |
| `inherited_log_trusted` | `ReplayPlan` skips tasks whose outputs are unused, and `LineageLog`'s constructor then flushes the inherited generation |
| `unconfirmed_checkpoint` | `PartRecorder` uploads without the flush while the shard is being copied |
| `self_confirmation` | A record has no origin, but after a swap the backup is the site that ran the task |
| `no_third_site` | A retry may run on the backup. Without a third site's audit, that record is never confirmed |

## Build plan

It is checked against the code of this commit. Each step can land alone behind `AttemptInfo::has_active_backup`.

### Records and messages

| What | Where | Contents |
|---|---|---|
| `AttemptInfo::has_active_backup` | `program/shard_messages.h` | Set by the coordinator, which then starts one run with no site filter. The follower reads it, with the module digest, from the link record `l` |
| `LoggedTask` | `lineage_records.h` | Adds `origin`, `result_digest` from `compute_result_digest()`, and `run_time_ns`. `LogKey::output_checksum` covers only large outputs, and stays for passive replays |
| `GenerationClosure`, under the new key byte `G` | `lineage_records.h` | The generation's number, its task count, and the `BodyId`s that survive it. `is_lineage_table()` includes it. With it the follower knows which outputs to keep |
| `Confirmation`, follower to primary | `replication/protocol.h` | The stream id and an opaque message: attempt, generation, the `first_output_id` of its last record, the records that the follower could not count, and the ratio of run times. It is cumulative, and is repeated after a new stream |
| `BodyReference::is_derived` | `replication/protocol.h` | `body_id` is then a `BodyId` that the follower has computed. If it lacks one, `resolve_references()` fails, and the stream reopens as it does today |
| `TokenLedger` | `CutReport`, `AttemptReport`, the link record | Two sums of hashes; see step 6 |

A record's identity is its `first_output_id`, which is random for each primary. A task with no large output must therefore take one id too:
two keys with an `output_count` of 0 could be equal. Generation numbers are reused after a failover, and must never identify a
confirmation alone (`confirmation_by_index`, `kept_stale_output`).

### States

    generation, on the primary:  open -> closed -> confirmed -> erased
                                         closed -> disputed -> confirmed, with a flush of real bytes, or else a rollback
    record, on a follower:       awaiting inputs -> ready -> running -> matched | own | mismatched

`own` means that the follower is the origin. It keeps that output, but a third site must confirm the record.

### Steps

1. **Log every task** (`frame_commit.cpp`, `lineage_log.cpp`, `shard_attempt.cpp`, `work_shard.cpp`). For such an attempt, `is_worth_logging()`
   is true, and `log_task()` has no early return. Where it would have exceeded `kMaxUncollectedInputBytes`, the attempt is throttled instead. Fusion and update
   batches are off, since `LoggedTask` cannot describe them, and `batch_pacer` may defer but not drop records. `select_batch_policy()` gives only
   `kLogging`, also to a leaver and at `prepare_close()`. `should_flush()` closes a generation once a second. Closed generations form a
   queue in place of the single `flush_`, and `finish_flush()` runs only for a confirmed one.
2. **Take no loans for it** (`borrower.cpp`). The follower needs each halo at once. `StateMachine` gets a predicate on keys, which
   `insert_placeholders()` asks. Other programs in the shard keep their loans.
3. **Repeat on the follower** (new `lineage/follower_replay`, `replica.cpp`, `log_receiver.cpp`, `shard.h`). A follower has no state machine today.
   `StateMachineFactory` gains `create_follower(shard, records)`, whose object gets the changes of each applied batch, and supplies derived
   bodies to `BodyReceiver`. A snapshot recreates it. It needs an incremental `ReplayPlan` that prunes nothing. `AttemptReplay` depends on
   `AttemptLink` and `Shard`, so move its task loop into a class that both use. `RepeatingExecutor` does not fit: it runs one task at a time, and
   keeps few worker groups open. Repetitions use the audit worker group, so that they share no process with the site's own tasks.
4. **Dispatch and flow control** (`dispatcher.cpp`, `replay_policy.cpp`, `attempt_link.h`). A repetition runs on any idle worker. From an age of 250 ms
   it precedes the site's own tasks, but for each primary it gets at most an equal share of the workers. `is_throttled()` is true above 0.5 s of lag. While
   there is no complete backup the limit is 8 s, and afterwards it falls by 0.3 s a second. Repetitions count in `has_idle_worker()`, or the site would steal.
5. **Gates** (`shard_attempt.cpp`, `part_recorder.cpp`, `work_shard.cpp`). `is_passive()` needs an empty log, and running out of frames closes the generation at
   once. `start_upload()` always waits for `is_flushed()`. A failure is published only after the log is confirmed, which `advance_halt()` already does for
   required audits. The attempt needs no required audits and no samples.
6. **Check the daemon.** The follower repeats the inputs that the primary logged, so a wrong sum or a misrouted token would be confirmed.
   - *Tokens:* each follower adds hash(frame, slot, value) for the tokens and frames that its own results produce, and subtracts it for the slots and
     arguments of the tasks that it repeats. At a cut, each shard subtracts those that wait in it or in its channels. The sum over all shards must be 0, or the
     checkpoint or outcome is refused and the program rolls back.
   - *Items:* the same ledger gets hash(item, version, body) for each write and for the rewrite that consumes it. A read is compared with the hash that its
     version carries.
   - *Sums:* `DeltaSet` merges in one daemon only. For integer sums, the ledger takes a linear checksum of each operand and of the merged body. Other operators
     are merged again by the follower.
   This step is the least certain, and is not modelled. Until it passes its injected errors, two runs stay the default.
7. **Failover and swap** (`replica.cpp`, `shard_attempt.cpp`, `replay_plan.cpp`). The follower hands its outputs to `restore_state_machine()`, and `ReplayPlan`
   starts from them. The replay confirms each record of another origin. A mismatch opens a dispute, where today `reject_run()` abandons the attempt. A leaver does not
   evacuate such attempts, and `is_delaying_move()` is false for them once the lag is under the limit.
8. **Disputes and third sites** (`audit/arbiter`, `catalog/dispute_tracker`, `run_audits`). A mismatch becomes an `AuditRequest` with whole inputs for `open_dispute()`.
   An `own` record goes to `RequiredAudits::add_audit()`. If the origin is blamed, the coordinator restarts from the last checkpoint, which rule 2 makes safe, so it
   need not ask whether the site took part in it. If the backup has no workers, each generation is flushed and audited whole on another site.
9. **Speeds** (`view.h`, `shard_placement.cpp`, `local_parts.cpp`). The ratio in a `Confirmation` compares two sites on equal tasks. Put a speed class in `SiteInfo`, and
   sort the ring by it and by the worker count. Give plans the pair's share of the cores. Also move one backup when a site has two primaries and another has none.
10. **Tests.** The fault simulation gets a check `two_executions`, with the model's mutations as injected defects, and the fault points `follower.task_repeated`
    and `lineage.generation_confirmed`. `simulate_night` needs no change.
