# new-site-captured-by-other-cluster

**Found by** an independent test of the real programs.

**Symptom.** A new site joins another cluster that dials its address.

**Cause**, by the tester's reading. `is_foreign` accepts every sender at view 0.

**Status.** Open.

**Test.** `test_new_site_joins_only_the_cluster_of_its_seed` in tests/cluster/test_known_recovery.py, expected to fail.
