# One service that runs a task again

The first sections are the design, as it was written before the work. [What was built](#what-was-built) differs from it in places.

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

## What was built

Steps 1 to 5 and 7. `repetition/repetition_service.h` has the overview and the invariants.

| Mechanism | Before | After |
|---|---|---|
| Input types | 3: `LoggedTask`, `TaskDescription`, `RepeatableTask` | 1 encoding, `TaskInputs`. The last two remain as thin wrappers, one of them because durable shards store it |
| Result comparisons | 2 | 1 |
| Classes that submit a repetition and answer its accesses | 3 | 1 |
| Queues | 4 | 1, and the server's table of runs that await bodies |
| Module fetchers; ranges of task ids | 3; 3 | 1; 2 |
| Protocols; message types | 2; 18 | 1; 10 |
| Executor decorators under the dispatcher | 4 | 2 |
| Purposes | 7 | 8 |
| **Lines** of these directories and of the replay | **4,400** | **5,200** |

**The lines went up, where the estimate was 2,600.** That estimate assumed that the rules would merge with the mechanisms, and they did not. Each
purpose keeps its own rules for when to start, where to go and when to give up, and a test bounds the cost of nearly every rule. What merged was about
a third of the old code, and the interfaces between the new parts cost more than that saved. Active backups, `ResultChecker` and the longer
headers are in the new figure too. Step 6 would remove about 200 lines of `RequiredAudits`. It was not attempted, because the log was being rewritten for
active backups at the same time, and durable shards have no log.

Differences from the design:

- **The layer is below `execution`,** since replays and followers create their own `RepetitionGroup`s.
- **A logged task's digest, origin and run time are in its key.** A record with references cannot be decoded before its bodies arrive.
- **The placer has no policy.** It keeps offers, heartbeats and fragments. Retries, audits and the arbiter choose their own sites and times.
- **A backup's repetition is retried like a frame's task,** away from its origin. So a backup with broken or no workers still makes progress.
- **`AuditQuery` became a class on the offer.** A site that has passed an audit of the same origin, microthread and effects answers at once.

### Three long audits

Three tasks of 8 s on three sites took 24 s. The tasks end at slightly different times, and an offer went to a further site after 50 ms. So the first
two sites took each other's audits, and the third audit had no free site. A site other than the successor now waits for the task's run time, or an
eighth of it once the program waits. **Simulated**, three and five sites take under 18 s in 24 of 24 cases. On **one host**, alternately, three tasks of
7 s took 13.9, 13.6 and 13.5 s, against 13.9, 19.8 and 14.0 s before.

What failed:

- **A wait of an eighth from the start** passed the simulation and gained nothing on one host: 20 to 23 s against 20 to 22 s, under heavier load. In a traced run, the third task
  had started 2 s late.
- **The audit of a retried task carried the age of the overdue run,** 720 s for a task of 180 s. The slow site then took itself for fast, and accepted it.
- **A server accepted a second long audit** between a `Start` and the next dispatch.
- **The answer to a late heartbeat overtook a `Completion`** when it had another priority, in either direction. All messages of a run now have one.
- **Preempted audits postponed samples for ever,** since each one restarted the samples' delay. A slow site was found after 33 s instead of 11 s.

With one slow site among four and nine tasks of 2 s, 4 of 64 simulated placements still cost one more task time. Avoiding that needs a view of all audits.

### Speeds from backups

A backup sums both run times of its primary's tasks, and gives each site a sample for `SpeedEstimator` after 8 s. The view publishes the class of that
estimate, and the ring of backups is sorted by it. **Simulated**: `simulate_night --verify --set use_active_backups=1 --round-stride 4 --sites 26 --cell-fraction 0.5`, one run each.

| Speeds | Without the samples | With them |
|---|---|---|
| 1 to 2, seed 1 | 381 s, 78.5 GB | 365 s, 87.2 GB |
| 1 to 2, seed 2 | 376 s, 79.8 GB | 359 s, 80.7 GB |
| Equal | 336 s, 65.2 GB | 337 s, 68.6 GB |

`SpeedSampler` and the slowness score remain, since programs without an active backup still need them. A run that a second run verifies draws
an eighth of the samples, which made the simulated slow-site cases 1% faster and found the slow site as early.

In a pool of over 64 sites, a newcomer now samples its tasks 1, 2 and 4, and no longer 8, 16 and 32. All of its audits together had taken 4.5% of its first 3 s, **simulated**.

### Two failures that the rewrite exposed

- **A restarted site flushed too seldom.** Each process estimated the crash rate from its own views, so one that had just restarted had seen no crash. When
  it failed again, its log had 1,600 tasks where other sites had 700. `OpenLog` now carries the primary's history, which a much younger process adopts. The
  third stall of `MemberStall.RepeatedCrashesShortenTheReplay` fell from 10.4 to 4.6 s, **simulated**. The replay itself used 6.3 to 6.5 of 7 cores, as before.
- **Samples of discarded attempts filled the auditors' queues** for up to 17 s, and the next attempt's samples were dropped meanwhile. A backlog of them now goes first.

### Healthy sites

A site may now be slow for as long as it has worked well, up to 3 s, before it suspends itself. With six sites that each in turn get a tenth of their core for 2.5 s,
**simulated**, the suspensions fell from 3 to 6 to none, and the run time from 54 to 61 s to 44 to 45 s. A fixed 3 s for every site failed the two
tests that a new slow site be suspended within 4 s. So a site without a record is judged as before.

## The tolerance hid sites that are always slow

`SlowSite.KeepsWorkingIfMostSitesAreAsSlow` failed: 2 of 8 slow sites were suspended, where the limit is 3. Such a site has overdue tasks only in short series, when the one fast site is idle. Between them it earned
its full tolerance again. My first reaction was to call the test chaotic, and to require the limit in only one of eight seeds. The earlier code, which reached it in all eight, and a review showed that to be wrong.

| Code | Seeds 1 to 8 that reach the limit |
|---|---|
| 8e58cc94 | 8 |
| With the tolerance | 3 |
| **A site that was spared must work well for 30 s before it earns further tolerance** | 8 |

The test is unchanged.
