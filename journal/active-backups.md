# Active backups as they were built

A verified forecast ran twice, and each run also flushed its tiles to a backup that never used them. [The model](active-backups-model.md) predicted that a backup
which repeats its primary's tasks would be 6% faster and send 41% fewer bytes, but only with a good assignment of backups. This entry has what was built, where it
left that plan, and what each part gained. `src/execution/lineage/confirmation.h` describes the protocol.

Unless a figure says otherwise it is **simulated**, and from one run. Runs of nearly equal builds differ by up to 4%.

**On separate machines they lost: the full night took 293 s, against 251 s with two runs.** So two runs stay the default. [The last section](#the-full-night) has the causes.

## Result

The eighth of the night is `simulate_night --round-stride 4 --speed-ratio 2 --verify`, with seed 1 and, after the semicolon, seed 41. The member is
`simulate_night member --sites 8 --round-stride 4`, from a slightly earlier build.

| | Eighth, s | Sent before packing, GB | Daemons, core-s | Member, s | Sent, GB |
|---|---|---|---|---|---|
| Unverified | | | | 66 | 9.3 |
| Two concurrent runs | 377; 380 | 330; 327 | 3,590; 3,530 | 122 | 20.2 |
| Active backups | 368; 369 | 191; 191 | 2,810; 2,760 | 125 | 10.2 |

- **They send 42% fewer bytes, and are 2 to 3% faster, which is within the noise.** The daemons and the kernel save 5% of the cores, and primaries give most of it back:
  their workers are idle for 4 to 5% of the time because a backup lags.
- One member takes 1.9 times its unverified time, within the target of 2.1. So do two runs in this simulation.
- The night sends 6.4 MB for each sequential second and execution before packing. The target is 2 MB after packing, which the simulation does not model.
- A night on 105 sites with churn ended with no rollback and no fallback to two runs.
- On one shared host, a member of 300 s of weather on four real sites of one worker took 12.6 s unverified, 21.4 s with two runs and 20.8 s with active backups. They sent
  0.7, 1.8 and 1.0 GB, and gave the same files. Its start and end are a large part of so short a run.
- On one host, a night of six real sites with 17 kills and freezes and two leaves gave the right outputs. That was before the ring.

After a kill or a leave of the member's busiest site, the backup runs the shard within about 0.1 s, and replays a few tasks or none. The stalls that remain come
later, from the plans that move tiles off the site that now has two parts. The table has the longest stall within 8 s, for three seeds. A round takes 0.1 s.

| Event | Longest stall, s | Target, s |
|---|---|---|
| Kill | 0.59, 0.57, 0.74 | 1 |
| Leave | 0.43, 0.63, 0.31 | 0.3, **missed** |

## What each change gained

| Change | Before | After |
|---|---|---|
| Plans count the share that a site gets of its backup, with the backups of 0.7.0 | Member 190 s | 146 s |
| The same, but with the true fraction of the cores, not that relative to a ring of equal sites | 146 s | 150 s, so it was dropped |
| The backups form a ring | Member 150 s; eighth 409 s | 127 s; 405 s |
| Sites publish their speeds, so that the ring is sorted. Other changes came with it | Eighth 405 s, 8% throttled, 12 GB of catch-ups | 362 s, 3% throttled, 34 GB |
| A lag limit of 1.5 s instead of 0.5 s | Eighth 362 s | 380 s, so it was dropped |
| The backup keeps the bodies of a cut until its part is stored | Member's checkpoints send 4.0 of 6.3 GB written | 1.8 of 5.1 GB |
| A planned swap waits until the next primary has caught up | A stall of 1.7 s when a killed site returned | At most 0.74 s |
| The two shards of a site are not merged | A stall of 1.1 s after a leave | At most 0.63 s |
| A moved tile is a loan until the backup has it | Eighth 367; 385 s | 368; 369 s |
| A body from the backup's own site is only named | | 53 MB of the member's 4.2 GB of log |

The last one is nearly useless as it is. No plan prefers to put neighbouring parts on a primary and its backup, and in a ring only one direction of such a border saves anything.
Halos therefore cross two links, and with moved tiles they are most of what is left: of the eighth's bytes, 28% are channels, 19% the log, 19% checkpoints and 30% moved tiles and catch-ups.

## Where the plan changed

- **Release lists instead of a closure record.** The plan had the primary name the surviving outputs when it closed a generation. The follower would then hold a second's worth of dead tiles, and
  eight during a repair. Now each batch lists the outputs that have lost their last reference. An output that is used after its release gets a record like any other body.
- **One closed generation instead of a queue.** Each closed generation retains a copy of the state. A confirmation is a position in the log, so the lag needs no generations, and the next one closes when the last is erased.
- **The lag is work, not age.** With an age, one task of ten seconds would stop its primary until the backup had repeated it.
- **Two limits.** At first one limit applied to the slowest follower, and rose to 8 s while a candidate was copying. The healthy backup could then lag as far, which a failover would have had to replay.
  The fastest follower now keeps 0.5 s. The limit of a new one is 4 s, since checkpoints wait for it, and leaves for them: on real sites one leave had waited the full 20 s.
- **The gate is the report of a cut, not its upload.** A shard with no frames uploads nothing, and the coordinator then forgets it, so its unconfirmed tasks would have passed.
- **A derived value is a state of a change, not a reference of the body stream.** A follower that lacks one closes its stream and catches up, so a stale confirmation costs bytes and never correctness.
- **A follower starts only with a complete copy.** A catch-up sends each record with attachments late, logged tasks included, so a position could otherwise skip a task that had not arrived.
- **A backup without workers runs its repetitions elsewhere,** as a replay does. Flushes and audits of whole generations would have been a second protocol. It costs a tile's
  bytes twice for each task, but the placement gives a working primary such a backup only when no other site works.
- **Fused tasks and batches stay on,** since the log now holds the same inputs as an audit.

## Wrong guesses

- The first failover replayed all 46 tasks of the log, although the follower had repeated 43. It had dropped the inputs of the other three, since the primary had released them. It now retains a task's inputs until the task is confirmed.
- The model said that plans need not count the partner. That holds in a perfect ring only. One site with two primaries slowed a whole member by half.
- The model's speeds came from an oracle, and in the product nothing published them at first. The ring alone gained nothing in the night.
- Loans were to be off altogether. A moved tile then waited for two transfers in a row.

## The full night

Each design ran once, on 420 sites of four workers on 210 machines, with churn. All outputs were right, nothing rolled back, and no program fell back to two runs. This section rests on
the two reports and on logs at the level `info`. The figures are measured. **The causes are inferred from them and from the code, and no experiment has separated them.**

| | Two runs | Active backups |
|---|---|---|
| Makespan; the limit is 127 s | 251 s | 293 s |
| Half of the forecasts had ended | 222 s | 177 s |
| The nine largest, with 63% of the work, ended | 230 to 248 s | 274 to 291 s |
| Workers awaiting tokens; throttled | 2%; under 1% | 15%; 5% |
| Daemons, core-s | 19,700 | 15,600 |
| Sent after packing | 1,109 GB | 958 GB |
| Before packing: channels; log; flushes; checkpoints | 499; 206; 488; 371 GB | 346; 324; 0; 166 GB |
| Catch-ups | 44 GB | 338 GB |
| The same from 92 to 130 s, when no site joins or leaves on schedule | 2 GB | 53 GB |
| Leaves: median; longest; late | 5.2 s; 22 s; 28 | 4.3 s; 42 s; 72 |
| Replays: count; median; longest | 24; 11.9 s; 87 s | 67; 0.7 s; 5.9 s |

The failover does what it was built for, and the daemons do less. The time is lost in waiting.

### Causes

1. **Small forecasts overtake the large ones.** This is probably most of the 42 s. By 200 s, 41 forecasts had ended, against 10 with two runs. The large members then had no backfill
   left, and from 130 s on workers waited for tokens for 22 to 26% of the time. Two rules of this design ignore the priority that the dispatcher gives to spanning members:
   - A backup repeats the oldest task first, whatever its program, and lagging repetitions take up to half of its workers ahead of its own tasks. So one site's backfill becomes urgent work on the next.
   - The lag limit is one sum for the shard. Backfill uses it up, and the throttle then stops the spanning member too, with its neighbours on other sites.
2. **The ring never settles.** Catch-ups ran at 1.0 to 1.9 GB/s from 20 to 220 s, and still at 0.6 GB/s at the end. That is eleven times the night's state. Nine in ten sites were within 15% of the median
   speed over the run, which is about one class, so sorting had little to gain. But the hypervisor took from 0 to over 20% of a host, and an estimate needs only 8 s of tasks. Noise therefore probably moves the
   classes, and each exchange copies two shards. A new backup also repeats the log again, and its primary is throttled until it has caught up. Backups ran 9% more tasks than were committed.
3. **Late leaves probably follow from the second cause.** A leave needs a catch-up, and shares the links and the shard's one candidate with those of the ring. The median was no worse, and the tail was. No log says what a leave waited for beyond "shard replicas to move".
4. **The log is as large as the channels,** as designed: each halo crosses a second link. Naming the bodies that came from the backup's site saved 1.3 of 324 GB.

The commit gaps of 4 to 39 s after faults are not the times of failovers, which took at most 2.2 s. That figure is the longest time for which any of the 420 sites committed nothing around a fault, and repetitions are not
commits. So it also counts a site that is throttled or waits for tokens. It does show that such waits are long. Whether the stall of a member after a kill meets its target on real machines is not known.

The simulated eighth had signs of both main causes, which went unnoticed because its makespan did not suffer. Half of its forecasts ended after 292 s, against 362 s with two runs. Its catch-ups rose from 12 to 34 GB when
speeds were first published. But its speeds are constant and differ by 2 times, so sorting paid.

### Next steps

| Step | Check |
|---|---|
| Stop exchanging partners for speed, unless a class has held for minutes and the primary has been throttled meanwhile | Catch-ups near 44 GB, and none between joins and leaves |
| Give each attempt its own lag limit, and let backfill stop at a lower sum than spanning members | Spanning members are not throttled while backfill has unrepeated tasks |
| Log each task's priority, and have the backup repeat by it. Only a spanning member's repetitions precede the backup's own tasks | The largest forecasts end with the others |
| Give the simulated machines a stolen share that varies with time, and run a quarter of the night with several members | It reproduces the catch-ups and the order of the ends, before any change is tuned on it |
| Count each attempt's throttled time, and log why a backup moves | The causes above are confirmed or refuted |
| Let plans prefer a border between a primary and its backup | Fewer bytes of log |

If the first three remove the waiting, the gain that remains is small: the daemons and the kernel took 0.27 s for each sequential second and execution, against 0.31 s.

## Priorities, and a ring that holds still

The first three of those steps are built. The eighth here has the [fast calibration](night-waiting.md), with `max_backup_lag=1s` and `urgent_backup_age=500ms` for its stride, and seeds 61 and 62.

- A task is logged with its priority. The backup repeats backfill only on the workers that its own backfill would get, and a repetition that does not lag pauses for the backup's own critical tasks.
- The lag limit stops only the attempts that have at least an equal share of it.
- Adjacent speed classes count as equal, and a change by one class must last for a minute. A newcomer adopts no large shard.

| Eighth | Makespan, s | Largest three ended, s | Catch-ups, GB | Throttled, % |
|---|---|---|---|---|
| Before, but with the rules for adjacent classes and newcomers | 244; 271 | 233, 228, 220; 244, 237, 238 | 20; 21 | 5.4; 4.7 |
| With priorities, the limit for each attempt and the minute | 249; 273 | 204, 189, 185; 236, 216, 200 | 15; 18 | 6.2; 6.2 |
| With [preemption and the order by slack](night-order.md), and pausing repetitions | 224; 249 | 216, 213, 201; 237, 235, 234 | 17; 19 | 7.7; 7.4 |
| Two runs, in that build | 212; 242 | 185, 201, 191; 233, 214, 211 | 11; 15 | 0.1; 0.2 |

**Small forecasts no longer overtake the largest, but active backups still take 3 to 6% longer than two runs.** The priorities alone moved the tail to the tenth forecast. The last two rows also have a later calibration.

What remains is the throttled time. A site and its primary share that site's cores, so a fast site between two slower ones must idle. The simulated speeds are constant and differ by up to 1.4 times, which a ring that tolerates one class
does not sort. The simulation has no noisy speeds, so it cannot show how much of the full night's 338 GB of catch-ups is gone. That needs a run on separate machines.

The two gaps in [verification](active-backup-verification.md) and in P4 are still open, so two runs stay the default.

The fault simulation found that a replay which ended with a failure sent no report. A halt of the attempt then waited until a client asked for details, which took ten minutes in seed 41000000014.
