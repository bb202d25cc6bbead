# `neap leave` stops a site of another cluster

**Found by** the independent test of the clients and guards at 7f9a980.

**Symptom.** A machine of cluster A crashed and joined B, which has the same key. `neap leave` on A made it leave B.

**Cause.** The request goes through a session of its own, and only the address was compared.

**Fix.** That session gets the cluster id of the status in which the address was found.

**Test.** `test_leave_does_not_stop_a_site_of_another_cluster` in tests/cluster/test_two_clusters.py.
