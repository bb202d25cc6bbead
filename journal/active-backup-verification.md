# Verification by active backups: the daemons, disputes and their tests

An active backup repeats each task on the inputs that its primary has logged. That finds a wrong worker, but it confirms a task whose daemon gave it a wrong
token, item or sum. Two runs catch those errors at no extra cost, since they share no daemon. [The plan](active-backups-model.md#build-plan) called this check its least
certain step. **All figures here are simulated,** unless they are marked.

## Where to check

| Option | Verdict |
|---|---|
| The follower also routes tokens and merges deltas | It would be a second dataflow run, which is what active backups are meant to save. |
| The follower keeps the sums of checksums, as planned | The sums would have to travel back in confirmations, and survive a change of follower, which repeats its log from the start. |
| **The primary keeps them, at each commit** | Chosen. The backup has confirmed the result, and the check shares no code with the delivery. So one error is either in the delivery or in the check, and both leave a remainder. The sum is one more count in `AttemptTotals`, so failovers, checkpoints, rollbacks and retired shards needed no code. |

## When to check

The plan checked the balance at each cut, so that an error of a daemon would cost only a rollback. Each shard would then hash all its waiting frames, its items and
its recorded messages at every checkpoint. **It is now checked only at the end,** when no frame is left, and an imbalance starts the program again as two runs. Such an
error is rare, and two runs repeat the whole program for it too. Two runs also outvote a daemon that errs every time, which the balance cannot locate. For the same reason, a
failure or a deadlock is left to two runs: frames still wait then, so there is no balance to check.

## Items and sums

- **Writes** form a chain, in which each value is produced once and replaced once. At the end, each shard subtracts the values that it still owns.
- **Reads** do not fit a balance, since a value is read any number of times. But every holder of a copy has the value's version, which was 128 random bits. Its low word is now the
  checksum of the item's id and body, and a read adds that and subtracts what the task really got. No message or record has grown.
- **A stale copy** has a right checksum, and the first design missed it. Each grant has exactly one release, so the holder adds the version of the grant, and the grantor
  subtracts its *current* version at the release.
- **Small inputs** travel inside a grant, and were missed until the table below was written. They now have the same kind of version.
- **Sums** have a linear checksum, with an odd weight for each element, so it needs no knowledge of the tree that merged them.

Minima, maxima, 256-bit sums and range writes have no linear checksum modulo 2^64.

| Option for them | Verdict |
|---|---|
| Merge twice in the daemon | It misses a processor that errs in the same way twice, and a lost release. |
| Check each merge by other instructions, and carry a sum of hashes in `DeltaSet` | It changes a stored format, and misses a wrong offset. |
| **Leave such a program to two runs** | Chosen. It is as strong by construction, and the flood model only adds 64-bit integers. |

The balance hashes no body. It combines the checksums that the worker has computed, 8 bytes for each 32 KiB. Only operands and merged bodies are read, once and twice.
In a profile of a real forecast on **one host** (`neap bench member --sites 3 --workers 1 --data-mib 60 --length 1200 --verify`, one run), its functions and all
other short hashes had 64 of the daemons' 16,144 samples, or 0.4%.

## The mode

The plan had a flag in `AttemptInfo`. Durable shards store that struct inside other records, so a new field would need a migration. The attempt's number had one unused value in its two
role bits, and a follower sees it in every key. `AttemptTotals` had the same problem, and encodes its balance only if it is not 0.

A program with active backups keeps both run records, and its second run waits with no sites. The fallback is therefore one restart with another role.

## Injected errors

`daemon_error_test` injects each error once, at six points of a program of 80 tasks on four sites, with audits off. Each cell counts the wrong outputs of six runs.

| Error of a daemon | Unverified | Two runs | Active backups | The same without the balance |
|---|---|---|---|---|
| `wrong_token` | 6 | 0 | 0 | 6 |
| `swapped_slots` | 6 | 0 | 0 | 6 |
| `lost_token` | 0; 6 fail | 0 | 0 | 0 |
| `wrong_arguments` | 6 | 0 | 0 | 6 |
| `wrong_snapshot` | 5 | 0 | 0 | 5 |
| `wrong_copy` | 6 | 0 | 0 | 6 |
| `wrong_input` | 6 | 0 | 0 | 6 |
| `wrong_moved_item` | 6 | 0 | 0 | 6 |
| `lost_write` | 5 | 0 | 0 | 5 |
| `wrong_sum` | 6 | 0 | 0 | 6 |
| `lost_operands` | 6 | 0 | 0 | 6 |
| `skipped_invalidation` | 3 | 0 | 0 | 3 |
| `wrong_output` | 6 | 0 | 0 | 6 |

## The invariant under faults

The check `two_executions` knows nothing of the protocol. It records the digest and the site of each execution at the executors. No checkpoint or output may have more tasks
than two sites had agreed on. Its first version counted a frame once, and raised 2 false alarms in 100 seeds, since a frame can run again with more fused calls.

| Injected defect | First seed that showed it, from 40,000,000,000 |
|---|---|
| `unconfirmed_output`, `erased_when_saved`, `inherited_log_trusted` | 2 |
| `uncompared_repetition` | 5 |
| `unconfirmed_checkpoint` | 6 |

The balance raised no false alarm in about 2,000 seeds. In 250 of them, 65 programs went to two runs: 49 for their operators, and 16 because only one site worked.

The tests found two further defects:

- **A wrong result that made a later task throw** ended the attempt before the backup had repeated it. The program then ran twice from its start, and no site was blamed. A failure now waits for the
  confirmations, as it waits for required audits.
- **The digest run of a pair hashed a damaged output value** without verifying it, so a flipped bit looked like a wrong result. With one working site left, the program then failed. The hash now
  comes from the worker's checksums. Only the new seed ranges have verified programs with many outputs.

The Spin model now has the two rules in which the code differs from the plan. A replay confirms nothing by itself. And a follower may count a task that it ran as an earlier
primary, because the present one replays it first. That is safe only if the task was no retry, and only if a confirmation ends with its primary's stream. The model passes with
8.6 million states, and catches both new mutations.

## Two gaps of two runs

- **The entry site.** A shard recognized it by the entry task's audit, which a failover could hide. The site that commits the entry task now travels to every shard with the microthread names.
- **A late undecided verdict** was ignored if the output had no result of the origin. But it counts against no site, so no quarantine would ever refuse the results of a faulty auditor.
  It now refuses an output with results of the auditor, unless the origin is already known to be wrong, as it was in [the bug](bugs/late-dispute-refuses-output.md) that led to the old rule.
