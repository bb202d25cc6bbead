# cdo could not open gauges.nc with more members than gauges

**Found by** the independent test of the forecast tool at 03b4256.

**Symptom.** With a projected terrain, `cdo` aborted with "Index exceeds dimension bound".

**Cause.** It took `station_id`, the first of the `coordinates`, for the labels of the levels. The [earlier fix](cdo-skips-gauge-series.md) had no test that ran cdo.

**Fix.** `station_id` comes last. Of seven orders, only that one kept the names and gave cdo the members and the right positions.

**Test.** `test_cdo_reads_the_members_as_levels` in tests/cluster/test_flood_report.py.
