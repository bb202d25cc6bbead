# unrestored-site-overrides-restored-cluster

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** After all members are restored from backups, a returning site with a newer disk stops them and undoes acknowledged writes.

**Cause**, by the tester's reading. `ViewReplica::apply_update` installs any view with a higher number.

**Status.** Open.

**Test.** `test_site_with_a_newer_disk_does_not_stop_a_restored_cluster` in tests/cluster/test_known_recovery.py, expected to fail.
