# One directory that `collect` could not restore withdrew every forecast

**Found by** the independent test of the forecast's changes after caf1e16. 46250cb caused it, and no release has it.

**Symptom.** While one scenario's directory was locked by a manual run, or lacked a file, `collect` withdrew all forecasts and collected none.

**Cause.** The restoration threw outside the job of its scenario.

**Fix.** Its error is printed, and only that scenario is refused.

**Test.** `test_forecast_that_cannot_be_restored_withdraws_no_other` in tests/cluster/test_flood_alerts.py.
