# `neap cluster up` did not say why a site had not joined

**Found by** an independent test before caf1e16.

**Symptom.** On a copy of a stopped one-site cluster, it failed after 120 s with only "these sites have not joined".

**Cause.** Such a site [waits for `neap recover`](known-n5-erased-cluster.md), and said so only in its log.

**Fix.** After 8 s, and in its error, the command prints the last log line of the first site that has not joined. It keeps waiting, so that
`neap recover` can reach the site.

**Test.** `test_cluster_up_says_why_a_copied_one_site_cluster_waits`.
It fails with release 0.5.0, whose error names only the site.
