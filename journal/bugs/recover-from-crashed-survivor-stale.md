# `neap recover` says that nothing is lost, and then serves old data

Also `recover-from-crashed-site-serves-old-values` and `known-n6-restored-only-copy`. **Found by** the independent tests of histories and of
the operator's tools at 7f9a980. The survivor had crashed before the last writes, or had a restored disk.

**Cause.** The plan trusted any copy that the survivors' newest view names.

**Fix.** A copy counts as current only if the absent voters are no majority, and either its process still runs or the other replica's disk
remains. The plan counts all other shards as unverified, and says when their sites last received a view, which each site now stores.
The recovery is refused unless the operator adds `--accept-stale-data`.

The newer writes were only on the lost machines, so no recovery can return them. Treating the copies as lost was rejected: they are often
current, and may be all that is left.

**Cost.** After a power cut in which one disk is lost, current copies are unverified too, because they cannot be told from restored ones.

The scripts that first showed these bugs now stop at the refusal, before they read any item.

**Tests.** `StaleRecovery`, and `recover_cluster` in `tests/cluster/test_recovery.py`. They use fields that 7f9a980 lacks.
