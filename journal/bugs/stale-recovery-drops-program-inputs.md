# Programs lose their inputs in a recovery from stale copies

**Found by** the independent test of the fix for [a put across a recovery](put-across-recovery-is-lost.md).

**Symptom.** One site returns with an old disk, and `neap recover --accept-stale-data` loses no shard. Unfinished programs that were submitted after that disk's
copy then read their inputs as absent. They fail, or succeed with a wrong output, also with `--verify`. One forecast of 40 was published as dry.

**Cause.** A program's record is in a current shard, and some inputs are in stale ones. Only a reset restores inputs from their third copies, and only a lost shard causes a reset.

**Fix.** A shard that continues from a disk which is known to be old causes a reset. After any other recovery, each program whose inputs have a live stored copy
rolls back, and takes them from that copy.

**What failed.** A reset for every possibly stale shard failed unfinished `--durable` programs whose copies were current, in 19 of 200 seeds of
`Recovery.LosesOnlyWhatThePlanNamesAndReportsItAsLost`. A reset for known old disks alone missed the test's snapshot of a running site.

**Cost.** Every recovery rolls programs back to their checkpoints. With an old disk, unfinished `--durable` programs fail.

**Limit.** A program with no stored copy, such as a `--durable` one, is not protected from a copy that is stale unnoticed, such as a
[snapshot of a running site](known-n13-latent-disk-damage.md). That case has no test.

**Tests.** `StaleUpload.ProgramKeepsItsInputs` and `DurableProgramFailsWithTheCause`.
