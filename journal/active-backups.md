# Active backups as they were built

A verified forecast ran twice, and each run also flushed its tiles to a backup that never used them. [The model](active-backups-model.md) predicted that a backup
which repeats its primary's tasks would be 6% faster and send 41% fewer bytes, but only with a good assignment of backups. This entry has what was built, where it
left that plan, and what each part gained. `src/execution/lineage/confirmation.h` describes the protocol.

Unless a figure says otherwise it is **simulated**, and from one run. Runs of nearly equal builds differ by up to 4%.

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
