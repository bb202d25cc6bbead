# recovery-erases-history-silently

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** After a recovery that lost catalog shards, programs and site events vanished with no notice.

**Cause.** A recovery had no event.

**Fix.** The shard of the site events compares the view's recovery history with a stored record, and adds a `cluster_recovered`
event, which says whether shards were lost. That works if this shard was itself emptied. It then no longer lists the surviving
sites as having joined at the recovery.

**Cost.** One new event kind, and one new record. A recovery before the upgrade has no event, because its time is unknown.

**Test.** `test_history_reports_a_recovery_that_erased_it` in tests/cluster/test_history.py.
