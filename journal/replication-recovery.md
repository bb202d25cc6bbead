# Which disk may resume a shard

**Problem.** A restarted site's disk may be old, and at the end of a night all sites stop at once, with proposals in flight.

## A closed copy is marked with a process, not an epoch

The first idea was that a disk closed in the current epoch is enough. It fails in the ordinary case: the partner sees the
closed site go offline and swaps, so the epoch moves on, and if the partner then crashes the only complete copy no longer
counts. But nothing can be saved without each process that the configuration names. So a copy is complete whenever the
process that closed it is named, in whatever epoch. That also covers a candidate that closes while it is being proposed.

A resuming site keeps its partner's *old* process as the backup. Naming the partner's new process would declare a possibly
old disk complete.

## The first batch of an epoch is always written

Empty batches need no fsync. If the first batch of a new primary skipped it too, a read could confirm an inherited write
at position (1, 10) while an old disk of the partner holds an unsaved write at (2, 10), which would win a recovery. It is
the case that Raft's first entry of a term exists for. It costs one fsync for each epoch in which a shard is used.

## A candidate cannot simply drop its copy

When the targets move away, a proposal that names the candidate may still be in flight. Asking the primary fails when the
primary is dead. Instead the candidate proposes the unchanged replicas, which ends the epoch, and then discards.

## Do the checks fail when they should?

Each rule was broken by itself, and seeds 1 to 200 of the random fault test were run.

| Broken rule | Failing seeds |
|---|---|
| Acknowledge without the backup | 200 |
| Acknowledge before the primary's fsync | 197 |
| Acknowledge before the backup's fsync | 200 |
| Do not require a proposed candidate | 29 |
| Do not require the old backup | 3 |
| Propose a candidate that is behind | 28 |
| Keep the stream of a replaced primary | 200 |
| Discard a candidate's copy at once | 94 |
| The older disk wins | 87 |
| Accept the closed mark of any process | 1 |
| Acknowledge messages of an unsaved batch | 9 |
| Release a restored outbox before the first save | 155 |
| Do not forward changes during catch-up | 2 |
| Skip the first batch of an epoch | 0 |

Random faults never built the last case, so `ConfirmedWriteOutranksAnUnsavedWriteOfALaterEpoch` builds it step by step, and
fails without the rule.

## Bugs found

- By reading the storage limits: a record of the maximum size exceeded the disk's limit once its version was added.
- By seeds 103683, 103707 and 104505: a new site became a voter before its id was on disk. After a crash it returned under
  another id, and the voters had no quorum ever again.
- By seed 700634: a late proposal made a backup of a voter that the view had already released. It was still listed, as
  offline, and exited without saving its copy. An offline site can no longer be added to a configuration.
