# Status asks for machines that a recovery has excluded

**Found by** the independent test of the operator's tools at 7f9a980, after a recovery with one survivor.

**Cause.** Each shard names its excluded partner until a second site joins, and `assess_shards` listed every absent partner.

**Fix.** It omits excluded sites. **Test.** `StaleRecovery.StatusAwaitsNoExcludedSite`.
