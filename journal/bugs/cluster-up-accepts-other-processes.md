# `neap cluster up` on a copied directory exits 0 although none of its sites starts

**Found by** the independent test of the clients at 7f9a980, in 17 of 40 commands.

**Cause.** `up` took any site at its addresses for its own, and the original answered before the copy's sites had failed to listen.

**Fix.** Before it starts anything, `up` verifies that nothing listens on those addresses, and locks them against other `up` commands.
Running sites are also found by the log that they write, so a lost `pids` file or a renamed directory no longer hides them from `up` and
`down`. A relative `--http-token-file` is remembered as an absolute path.

**Tests.** `test_up_on_a_copy_of_a_running_cluster_starts_no_site` and the two that follow it, in tests/cluster/test_site_commands.py.
