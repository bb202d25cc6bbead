# failed-collect-shown-as-succeeded

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A forecast that `collect` could not write was shown only as succeeded.

**Cause.** Its jobs had no `on_failure`.

**Fix.** Each forecast that `collect` refuses or cannot write is reported as failed, beside the row of its program. So is a `run`
whose download fails.

**Test.** `test_forecast_that_collect_cannot_write_or_refuses_is_counted_as_failed` in tests/cluster/test_flood_alerts.py.
