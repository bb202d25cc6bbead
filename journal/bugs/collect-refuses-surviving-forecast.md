# collect-refuses-surviving-forecast

**Found by** the independent test of the operator's tools at caf1e16.

**Symptom.** After the loss of two servers and `neap recover`, `collect` refused 7 or 8 of 12 forecasts whose results had survived, and named no program id.

**Cause.** A name needed its attempt item and its outcome item, which have fewer copies than a program.

**Fixed part.** A program that was submitted after the attempt replaces a lost outcome; this compares a site's clock with the
submitter's. If the attempt is lost, the error gives the latest program's id and time, with which it can be collected
(`test_collect_after_a_recovery_needs_only_the_attempt_item` in tests/cluster/test_flood_alerts.py).

**Attempt.** Collecting the latest program in that case too published an outdated forecast in the test: the lost item was the only
trace of a later attempt that had failed. The two cases look the same until named items survive the loss of two machines.

**Test.** `test_collect_writes_a_forecast_whose_attempt_item_is_lost` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
