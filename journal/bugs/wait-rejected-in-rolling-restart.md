# `neap wait` reports a wrong key while its cluster is up

**Found by** the independent test of the clients and guards at 7f9a980.

**Symptom.** A site with another key listened at the client's only seed. Once each member had failed at some time, the next
disconnection ended the wait with exit code 1.

**Cause.** `find_rejection` took old failures of the other candidates for present ones, and any failure for a rejection.

**Fix.** Once the key has worked, more than half of the known sites must reject it, and the others get a round of probes first. A
client whose known sites are mostly offline after a key change therefore times out instead.

**Test.** `test_waiting_client_outlasts_an_outage_beside_another_cluster[False]` in tests/cluster/test_two_clusters.py.
