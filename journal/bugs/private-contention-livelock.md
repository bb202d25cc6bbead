# Tasks that contend for private items livelock

**Found by** the chaos test and `RandomProgram.EqualsThePlainLoopUnderChurn`, after tasks had become serializable.

**Symptom.** One contended program had run 2,975 of 7,141 tasks after 15 s, and one of eight simulations never ended. The workaround
of 0.4.0 let a task of private items go on with inconsistent values, so it could loop for ever.

**Cause.** Three rules took an item from a task that had already seen it, which made the run stale.

- Every undeclared access of a first run released the pins if it had to wait, even in order.
- A read of a private item counted as out of order if its id was low, so later runs lost their pins too.
- A commit released all pins and took them again in id order. It could then hold the permission for a range write while it waited
  for an item whose holder was waiting to read that range's item: a deadlock in a race-free program.

The endless run had a fourth cause. Two updates each took the other's item, and each stale frame then followed its own item to the
other site. Its history stayed behind, so every run was a first run.

**Fix.** A stale update stays in its shard. A stale view ends the run again, and the next run pins its history. Pins are kept during every wait except that for a concurrent
access out of order. A commit keeps the pins of its commutative writes, and takes those for deltas last, so a wait for an access that is
not concurrent is in no cycle. Each wait with a contended pin has a timeout, for racy programs and for long tasks.

| One simulated run each | 0.4.0 | Now |
|---|---|---|
| 1,000 transfers between two items, four sites | 508 s, 15,573 stale runs | 20 s, 499 |
| `random_program 7 30 200`, six sites, 4 ms round trips | 188 s, 2,905 | 124 s, 159 |
| The same with `--durable` | 230 s, 2,804 | 148 s, 142 |

**What failed.** Keeping the pins without the new order of a commit: the second program had not ended after 600 s, since each deadlock
lasted until a doubling timeout. Short timeouts for those reads instead took 337 s.

**Cost.** A task keeps its items while it fetches others, so a writer of them may wait up to 1 s longer, or more after timeouts.

**Tests.** Seed 13 of `EqualsThePlainLoopUnderChurn` never ended while stale updates moved.
`Transactions.TaskNeverLoopsOnInconsistentPrivateItems` fails with 0.4.0. `ContendedPrivateItemsCauseFewRerunsAndTimeouts`
allows 600 stale runs. The fault seeds from 2,000,000,000 run the looping transfers.
