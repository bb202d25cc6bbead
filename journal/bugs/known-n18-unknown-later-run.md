# known-n18-unknown-later-run

**Found by** the review of the documented limits.

**Symptom.** `collect` publishes a forecast under 20 hours old although a later `run --detach` did not run or reach the cluster.

**Fixed part.** `run --detach` records its names in the user's state directory before it connects, so a `collect` by that user on
that machine refuses them (`test_collect_refuses_a_name_whose_latest_attempt_did_not_reach_the_cluster`).

**Why the rest stays.** On another machine, or if nothing ran, the collector sees exactly what it sees when no later run was intended.
Only the caller can tell them apart, with `--max-age-hours`. Requiring that option would break every documented `collect` command,
and inferring an interval from earlier attempts would refuse valid forecasts.

**Test.** `test_collect_refuses_a_forecast_whose_successor_failed_on_another_machine` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
