# One service that runs a task again

This is a design, checked against the code of 0.8.0. It is not built.

## Problem

Seven purposes run a task again, in 4,500 lines, and active backups would be an eighth. Speculation is not one of them: its
run is the task's first, and it commits.

| Purpose | Inputs | Runs in | Compared by | Result |
|---|---|---|---|---|
| Replay | `LoggedTask`, with body references | `Dispatcher`, through `AttemptReplay` | `compute_checksum` of the large outputs | Bodies are kept |
| Retry of a failure; second run of an overdue task | `TaskDescription`, in fragments | `ServingExecutor` | Nothing | Commits at the origin |
| Sample; speed sample; required audit | `RepeatableTask`, an encoded `TaskInputs` | `RepeatingExecutor` | `compute_result_digest` | Bodies are kept for 2 s |
| Arbitration | `RepeatableTask` | `RepeatingExecutor`, in new processes | The same, between sites | Discarded |

Three classes answer access requests from a list, three fetch a module, and three ranges of task ids exist. The two executors each
have a poll and a rule for giving up a worker. An audit passes through two queues, `Auditor::audits_` and
`RepeatingExecutor::queue_`. Every ordinary task passes through four decorators.

## What the code forces

These differences are real. A design that ignores one of them loses a promise or the gain.

1. **A retry is interactive.** Its task has not ended, so its undeclared accesses go to the origin's `Transaction`. All other
   purposes have every answer in advance.
2. **A replay can be retried.** `RetryingExecutor` sits above it, which is how a site without workers restores a replica. So
   the service must be able to place any run on another site, and not only receive runs.
3. **Audits run in workers of their own** (`Task::get_worker_group`), one at a time. That exposes modules that depend on leftover
   memory, but it costs a process for each program, with at most four open. An active backup repeats every task, so it must use
   the program's own workers, output blocks and parallel loops. Isolation is therefore an option of a run.
4. **`LoggedTask` cannot express a fused task or a batch of updates,** and `log_lineage` skips them. `TaskInputs` can, after
   `fix_fusion_plan`. `LogKey::output_checksum` covers only outputs of 1 KiB or more, so it cannot verify a task.
5. **A replay prunes the tasks whose outputs are dead** (`ReplayPlan::select_steps`). A backup that verifies may not.
6. **A required audit is replicated state,** since it must outlast a failover together with its task's effects. Durable shards of
   earlier releases hold its records, so their encoding needs a migration.
7. **Only a run that another site completes shows that this site wasted time.** `SiteHealth` needs that event, whatever estimates
   the speed.

## Design

One directory, `src/repetition`, lies between `execution` and `scheduler`. The commit path knows only the input type and one call.

**One input type.** `TaskInputs` replaces the other three. Any attachment may be a body reference. The module's digest and the
microthread's name follow from the `AttemptId`.

```cpp
struct Repetition {
  RepetitionId id;
  AttemptId attempt;
  Purpose purpose;           // kReplay, kBackup, kRetry, kRequiredAudit, kSample, kArbitration
  TaskInputs inputs;
  bool are_inputs_complete;  // Otherwise further accesses go to the origin.
  SiteId origin;
  Duration origin_run_time;
  std::optional<uint64_t> expected_digest;
  BodyId first_output_id;    // Not 0: later repetitions may refer to the outputs.
};
```

**One queue on each site.** `RepetitionQueue` resolves references, from the site's replica and from the outputs of earlier
repetitions, which are reference-counted. That is `ReplayPlan`, made incremental, and it replaces `Auditor::outputs_` and its poll.
The `Dispatcher` takes runs from it as it takes replays today, so the executor decorators, the id ranges and
`set_reserved_worker_count` go. The purpose selects one row of a table:

| Purpose | Starts | Gives up its worker | Isolated | Ends with |
|---|---|---|---|---|
| Arbitration | At once | No | In a new process | The digest |
| Replay | Before frames, by peak core share | No | No | Bodies; a mismatch restarts the attempt |
| Retry of a failure; awaited audit | On the next free worker | No | Only the audit | The result; the digest |
| Backup | On an idle worker; before frames once it is 250 ms old | No | No | Bodies and a confirmation |
| Second run; other required audit | On an idle worker | Yes | Only the audit | The result; the digest |
| Sample | On an idle worker, or after ten times its run time | When overdue | Yes | The digest and the run time |

The queue is bounded in bytes for each purpose. A full queue drops samples, refuses offers, and throttles the primary of a backup.

**One protocol.** It is today's retry protocol, which is the superset: `Offer`, `Acceptance`, `Start`, `AccessRequest`,
`AccessReply`, `Completion`, `Heartbeat`, `Cancellation`. A `Start` whose inputs are small, or are references, needs no offer. A
`Completion` has the digest and the run time, and the whole result only for a retry. That replaces the nine audit messages:
`SlownessReport` and `RepeatReply` are completions, and `AuditQuery` goes with the table below. A backup's repetitions use no
message, since its batches carry them.

**One placer.** `RepetitionPlacer` is the origin's side: it offers a run to sites in turn, with backoff, until one completes it. It
replaces the rounds of `RetryingExecutor`, the timers of `RequiredAudits` and those of the `Arbiter`. Each caller supplies the
excluded sites and the preferred one.

**One table of obligations.** A required audit and a backup's unconfirmed task are the same thing: a logged task with a digest,
which no second site has yet reproduced. So a required audit becomes a flag on a log record. A flush keeps a flagged record and
its inputs, and `is_passive` asks only whether the count of such records is 0. An active backup flags every record. `FrameRunner`
then makes one call, `record_task(inputs, result, origin)`, and its six audit fields move into the retry's state.

**One speed estimate.** Each completion gives two run times of one task on two sites. `SpeedEstimate` filters these ratios, and
the planner's ratios after moves. Placement reads it, and suspension is a threshold on it together with the wasted runs. An active
backup supplies a ratio for every task, so speed samples are needed only for programs without one.

## Order of work

Each step leaves the tests passing and deletes what it replaces.

| Step | Deletes | Risk |
|---|---|---|
| 1. Log `TaskInputs` and `compute_result_digest` | `LoggedTask`, `TaskDescription`, `compute_checksum` | The digest encodes all effects for each task. Measure it, and have the worker compute it. The simulated night needs digests of bodies without bytes |
| 2. The queue, with replays as its first user | Most of `AttemptReplay` | `MemberStall`, `LongTask` |
| 3. Backups as a purpose | | They need nothing from the later steps, so they can be compared with two runs here |
| 4. Audits and arbitration | `RepeatingExecutor`, most of `Auditor` | The audit tests bound times within a few percent. One `Sharing` test changes by 15% with a few bytes in a message |
| 5. Retries, the placer and the protocol | `ServingExecutor`, `audit_protocol`, half of `RetryingExecutor` | `SlowSite`, `BrokenSite`, `OverdueTask` |
| 6. Obligations in the log | `RequiredAudits`, `AuditQuery` | A checkpoint omits the log today, and must keep flagged records. Durable shards have no log, and need one for these records |
| 7. The speed estimate | `SpeedSampler`, `handle_slowness` | The suspension rules of docs/retries.md stay |

The estimate is 2,600 lines with backups, against 4,500 without them.

## Invariants to assert

- A task's effects commit only at its origin, and only once. Only a retry's result can commit.
- An obligation is erased only after a completion with its digest from a site other than its origin, after its dispute is saved, or
  for one of the documented exemptions.
- Each reference of a queued repetition is to a record, to a loan, or to the output of a repetition that precedes it.
- A mismatch is disputed only if the digests of the inputs are equal.
