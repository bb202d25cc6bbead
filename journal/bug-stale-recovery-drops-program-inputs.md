# Programs lose their inputs in a recovery from stale copies

**Found by** the independent test of the fix for [a put across a recovery](bug-put-across-recovery-is-lost.md).

**Symptom.** One site returns with an old disk, and `neap recover --accept-stale-data` loses no shard. Unfinished programs that were submitted after that disk's
copy then read their inputs as absent. They fail, or succeed with a wrong output, also with `--verify`.

**Cause.** A program's record is in a current shard, and some inputs are in stale ones. Only a reset restores inputs from their third copies, and only a lost shard causes a reset.

**Not tried.** A reset at each recovery with a possibly stale shard should fix it. It would also fail every unfinished `--durable` program, which the plan must then say.

**Workaround.** After such a recovery, cancel the unfinished programs, and submit them again.

**Status.** Open.

**Test.** `StaleUpload.ProgramKeepsItsInputs` is expected to fail.
