# A repeated collect reported no forecast

**Found by** the independent test of the forecast at 03b4256.

**Symptom.** A second `collect --remove --json` exited with 0 and printed no forecast and no warning.

**Cause.** The forecasts that were already in the directory were dropped before the reports were made.

**Fix.** They are reported from their summary. A command that fails as a whole still prints no JSON, and exits with 1.

**Test.** `test_repeated_collect_keeps_and_reports_the_forecast` in tests/cluster/test_flood_inputs.py.
