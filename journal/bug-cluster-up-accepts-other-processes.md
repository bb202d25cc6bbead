# cluster-up-accepts-other-processes

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** `neap cluster up` on a copy of a running cluster's directory can exit 0.

**Cause**, by the tester's reading. `ClusterReadiness` accepts any process at the addresses.

**Status.** Open.

**Test.** None yet.
