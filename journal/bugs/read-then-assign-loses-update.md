# A task that read a named item and then wrote it lost updates

Also the first part of N37: a task that read 16 named balances saw a sum that never existed.

**Found by** the independent history check at 7f9a980. Four programs of 25 increments left a counter at 23 to 32, and all succeeded.

**Cause.** `Transaction` recorded a version only for a write access, and compared it only for the items of `TaskResult::writes`.

**Fix.** Only named items and commutative writes can change under a race-free task. `ObservedVersions` records each such
version. Before the task gets a further one, and before it commits a change to a named item, the shard must still own or
hold a copy of each, at the same version. That takes no message. Reads of other items than the written ones count too, so
there is no write skew. All of it is in the daemon, so built modules are covered.

Validation alone would starve a task with many reads. So a stale frame keeps a `ConflictHistory`, and its next run pins those
items, in id order, before the task starts. A read pin is a copy that is not released, so it works in recomputable shards, which
must not own named items. Items that the history lacks are pinned as they are accessed, with a timeout against deadlock.

**Rejected.** Fetching an evicted copy again in order to validate it needs a second acquisition path. Instead, an observed copy
is not evicted, so a missing copy means that a writer has asked for the item. Snapshot isolation would never delay a writer
for a reader, but lets two tasks each see the other's flag unset.

**Cost.** A task can run again where it used to see a newer value. Its next run delays writers of what it reads, for at most
twice the duration of its longest stale run, or 500 ms. Each access checks all earlier ones, so a task with n undeclared named
accesses makes n²/2 comparisons. A task that polls a named item starts again when the item changes.

**Tests.** `Transactions.ReadThenWriteLosesNoUpdate` and `TasksSeeConsistentAccountsAndFinishDuringEndlessTransfers` fail
without the fix. The fault seeds from 2,000,000,000 end with `account_transfers` programs under further faults. While that phase
was part of a fifth of the general seeds, 9 of seeds 0 to 79 failed without the fix: wrong totals, a lost change and two leaders.
