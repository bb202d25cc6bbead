# failed-collect-withdraws-removed-forecast

**Found by** the independent test of the operator's tools at caf1e16.

**Symptom.** After `collect --remove`, one `collect` during an outage withdrew the only copy of a current forecast for good. A repeated
`collect --remove` with nothing new was reported as a failure.

**Cause.** A withdrawal deleted the record of which program the files came from, and nothing undid it.

**Fix.** The record moves to `.previous/` with the files. When the cluster confirms that this program is the latest and is removed,
`collect` publishes them again. If all forecasts are current, it exits 0.

**Test.** `test_collect_restores_a_removed_forecast_that_a_failed_collect_has_withdrawn` in tests/cluster/test_flood_publication.py.
