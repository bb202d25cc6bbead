# A new site joins another cluster that dials its address

**Found by** an independent test of the real programs.

**Symptom.** A new site at the former address of another cluster's seed joined that cluster, which had the same key.

**Cause.** A site with no view pulled one from any sender.

**Fix.** It takes its first view only from its seeds, and from messages that name its id, which answer its own. The exception is a site whose `--join` names only
itself: an emptied first site can only be found by the members that dial it.

**Cost.** An emptied seed whose other seeds are all down waits for one of them.

**Test.** `test_new_site_joins_only_the_cluster_of_its_seed` in tests/cluster/test_two_clusters.py.
