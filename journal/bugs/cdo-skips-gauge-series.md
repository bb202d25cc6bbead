# cdo-skips-gauge-series

**Found by** an independent test, as a lead.

**Symptom.** `cdo` skipped all three series of gauges.nc: "Unsupported array structure".

**Cause.** It took the stations for a vertical axis, because `z` had the attribute `positive`, and the members for a horizontal one.

**Fix.** `z` lacks that attribute, and the series have `CDI_grid_type = "unstructured"`. `cdo output` 2.5.0 prints the values for one to three
members and stations. Its operators that need coordinates still fail, because `station_id` is a coordinate.

**Test.** `test_gauge_netcdf_has_the_series_with_timestamps_and_unchanged_ids` in tests/cluster/test_flood_report.py checks both
attributes. The tests do not depend on cdo.
