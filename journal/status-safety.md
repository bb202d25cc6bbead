# What `under_replicated_shard_count == 0` rests on

## Problem

Operators and tests kill a site, wait for 0, and kill the next. A false 0 makes them kill both replicas of a shard.

## Options

- Count from the view alone. The view shows a silent death only after about 2 s, and says 0 until then. In simulation,
  replacing five sites one after another on that signal failed for 4 of 4 seeds.
- Chosen: confirm the view with the voters, and count a replica only if that very process has just reported. Also count
  all shards if the voters have none to spare, since no shard fails over without a quorum. The same test passed for 300
  of 300 seeds. The cost is that a slow site can make the count briefly too high, which is the safe direction.

## Wrong guesses

- The test first asserted that the count is positive in the first status after a death. One seed returned 0, rightly:
  the dead site was the client's own, and the cluster had repaired itself before the client had failed over and was
  answered. The test now checks every 0 against the hosts that really run.
- Status first used the view that membership publishes. That view is empty until the site is admitted, so after a cold
  start without a quorum, when the missing machines matter most, status would have named none. Found by reading the
  membership code; status now uses the stored view, and a test restarts two of five sites after a power loss.
