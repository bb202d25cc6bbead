# Unwritten packed rain was read as dry

Found by the independent test of the forecast at 7f9a980. A file whose writer had stopped after 2 of 4 times was
accepted.

**Cause.** GDAL has one NODATA value, and returns `missing_value` instead of the default fill value.

**Fix.** Both count, as in netcdf4-zero-read-as-missing.md.

**Test.** `test_values_and_missing_values_equal_those_of_netcdf4` in tests/cluster/test_flood_netcdf_encodings.py.
