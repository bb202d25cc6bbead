# A drain to a few servers takes longer than a leave may

**Found by** [the drain](../drain-of-420-sites.md) with links scaled down to stand for 40 GB.

**Symptom.** With five always-on sites, 3 of 48 leaves had not ended after five minutes. They were killed, and programs rolled back. A supervised site would
save its replicas after four minutes instead, and its programs would wait for its return. With ten servers, the longest leave took 230 s.

**Cause.** The servers' links are full throughout. They need three copies of the state, two replicas and a third checkpoint copy, but receive about five. The rest is
the handover of checkpoints that are soon replaced, and the running programs' tokens, flushes and audits.

**What failed.** Both changes were undone, since they weaken checkpoints and did not meet the limit.

| Change | Result |
|---|---|
| Uploads pause at both ends of a shard whose leaver has waited for a minute | 8 of 48 leaves were killed. A simulated drain took 362 to 393 s instead of 383 to 402 s |
| Also, after 30 s a leaver hands over only the objects that it must | The simulated shards arrived after about 280 s, and checkpoints then filled the links |

`Drain.DISABLED_TwoHundredOf420SitesLeaveInThirtySeconds` failed too: a leave took 6.3 times its allowance, against 2. Sites with small replicas handed over
other sites' checkpoint parts for 15 to 20 s. It then passed with 1.78, and stayed disabled because it takes minutes and 6 GB. It has since
[failed again](../precopy-and-replays.md), with 2.2 to 3.5.

**Since then,** files follow their shards to the new replicas, and the test takes 293 s ([measurements](../transfer-scheduler.md)).

**Status.** Fixed for scheduled leaves and for overloaded voters: see [the announced drain](../announced-drain.md). Open if all desktops leave at once, unannounced.

**Test.** `CongestedDrain.EndsInTimeIfTheShardsNeedHalfOfThat` is expected to fail.
