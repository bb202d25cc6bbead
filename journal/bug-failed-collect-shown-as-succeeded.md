# failed-collect-shown-as-succeeded

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A forecast that `collect` cannot write is shown as succeeded.

**Cause**, by the tester's reading. `collect_forecasts` sets no `on_failure`.

**Status.** Open.

**Test.** `test_forecast_that_collect_cannot_write_is_listed_as_failed` in tests/cluster/test_known_flood.py, expected to fail.
