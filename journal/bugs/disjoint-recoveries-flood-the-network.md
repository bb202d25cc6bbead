# Sites of two recoveries exchanged views without end

**Found by** a simulation of an [untried lead](../leads-storage.md) at 03b4256.

**Symptom.** Both sides of a partition were recovered, which docs/recovery.md forbids, and one had a single site. When the partition healed, the sites flooded each other with messages.

**Cause.** A site answered each message of an excluded site with its view, and each side had excluded the other.

**Fix.** It answers only a site whose view is older. The two sides never merge, and each keeps its writes.

**Test.** `DisjointRecoveries.NeverMergeAndKeepTheirWrites` fails without the fix.
