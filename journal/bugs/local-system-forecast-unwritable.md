# A forecast in a local coordinate system could not be written

**Found by** the independent test of the forecast tool at 03b4256.

**Symptom.** With a `LOCAL_CS` terrain, a gauge and a start time, `run --detach` succeeded, and `collect` published no file.

**Cause.** The failed conversion of the gauges to degrees left GDAL's error state set, which the writer of gauges.nc took for a failed close.

**Fix.** Both writers close their files with `close_dataset`, which first clears that state.

**Test.** `test_gauge_netcdf_is_written_for_a_local_coordinate_system` in tests/cluster/test_flood_report.py.
