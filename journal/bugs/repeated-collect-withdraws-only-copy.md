# A repeated collect withdrew the only copy of a forecast

**Found by** the independent test of the forecast at 03b4256.

**Symptom.** After `collect NAME --remove`, an importer moved gauges.nc away. Each further `collect` failed, and left the forecast in `.previous/`.

**Cause.** A named `collect` withdraws the forecast and then restores it, which required every file that the summary lists.

**Fix.** It restores the files that were withdrawn.

**Test.** `test_repeated_collect_keeps_and_reports_the_forecast` in tests/cluster/test_flood_inputs.py.
