# One crash can roll a program back

**Found by** reading the documented limits at 7f9a980. The second copy of a private write may be a logged task or a loan.

| Case | Today |
|---|---|
| The backup has no workers | The primary logs nothing for such a backup. One that lost its workers [replays on other sites](end-of-schedule-restarts-program.md) |
| A task is too large to send | A logged task has a record of at most 4 MiB, and its large inputs travel in fragments. A result with over 128 MiB of small effects is still refused, which matters only if the backup has lost its workers (by reading; no test) |
| The primary crashes with a lender | That is two crashes |
| A replayed task gives another result | Open |

`SingleCrash.RollsNothingBack` kills one site or cuts its power, among sites without workers, leaves and joins. In 1,200 seeds, no program began a second attempt. The
suite runs 48.

**What remains.** An impure task, or one whose output has a NaN whose bits differ between processors ([N19](known-n19-irreproducible-tasks.md)), does not reproduce its
checksum. Other shards have consumed the first run's tokens, so using the second run's items would mix two runs. Only a copy of every output avoids the rollback.
That is `--ship-each-write`, which [binds a stencil to the link's rate](../lineage.md), and so is not the default.

**Status.** Open.

**Test.** `IrreproducibleTask.OneCrashRollsNothingBack` is expected to fail.
