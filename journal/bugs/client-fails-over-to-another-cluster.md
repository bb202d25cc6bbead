# A client fails over into another cluster with the same key

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** A saved item was not found, and a later put went to the other cluster.

**Cause.** A client trusted any site that knew the key and listened at the address of a former member.

**Fix.** A `Pong` has the cluster id. A session keeps the first that it sees, treats a site with another as unreachable, and sends
the id with each call, which a site of another cluster refuses. The history id is not compared: a recovery resets it, and clients
must follow that. So an erased cluster (N5) and an excluded quorum (N7) are not covered.

**Test.** `test_waiting_client_outlasts_an_outage_beside_another_cluster[True]` in tests/cluster/test_two_clusters.py.
