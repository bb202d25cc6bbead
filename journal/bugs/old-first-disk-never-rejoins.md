# An early copy of the first site's directory never rejoins after several restarts

**Found by** the independent test of replication at 7f9a980.

**Symptom.** The site ignored the other two, which lacked its vote.

**Cause.** Each restart of the sole voter added views. Once its number exceeded the cluster's, its view no longer counted as the older one.

**Fix.** Views are ordered by recoveries, then by whether they have a history, and only then by number. A sole voter has acknowledged
nothing, so it replaces its view and its log even by a lower number. A [copied file](known-n5-erased-cluster.md) now commits no views at all.

**Test.** `OldFirstDisk.RejoinsWithAHigherViewNumberThanTheCluster`.
