# The list of programs stayed incomplete after a recovery

**Found by** one failure of `test_collect_after_a_recovery_needs_only_the_attempt_item`, on an overloaded host.

**Symptom.** Two of five sites were paused and resumed. Three seconds later another pair was paused, and then killed. 120 s after `neap recover`, `neap programs` did not list exactly the 90 programs.

**Cause**, a guess from the logs. The first pause moved shards, and the third copies of results follow in the background, which `under_replicated_shard_count` does not show.
The second pair may have held all copies of a result.

**Attempt.** None. It was not reproduced.

**Test.** No expected failure. That test is unchanged, and can fail again.

**Status.** Open.
