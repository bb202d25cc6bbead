# A cut-off quorum of excluded voters serves old values

**Found by** the independent test of histories at 7f9a980.

**Symptom.** After `neap recover`, a client that listed all sites read 16 of 16 overwritten values from the excluded voters.

**Cause.** A client took the first site that answered, and nothing told it of the recovery.

**Fix.** Pongs and calls carry the number of forced recoveries. A client uses no site with a lower number than it has seen, and keeps that
number in the user's state directory. Before its first call it also pings the given addresses that the answering site does not list as
active: the recovered sites are among those.

A client does not tell an excluded site to stop, since its file would then stop a cluster that was restored on purpose.

**Cost.** A client's first call waits up to 250 ms if such an address is silent.

**Status.** Open.

**Limit.** A client that has never reached a recovered site still gets old values. No fix exists: it and the excluded sites receive exactly
the messages of a partition with no recovery, in which a quorum must serve. A lease would not help, since a quorum
renews its own. Changing the key fences them.

**Tests.** `ForcedRecovery.NewClientPrefersTheRecoveredSitesToAnExcludedQuorum`, and `test_excluded_voters_serve_no_overwritten_value` in
tests/cluster/test_restore.py. The original check needs `--accept-stale-data` added to its confirmation.
`RestoreKnownBug.ClientOfOnlyTheExcludedQuorumReadsNoOldValue` is expected to fail.
