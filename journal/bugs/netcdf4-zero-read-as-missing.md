# Every 0 in a NetCDF-4 file from cdo or nccopy was read as missing

Found by the independent test of the forecast at 7f9a980. A polder at 0 m became NODATA and an open edge, and dry rain
cells were refused.

**Cause.** The tool took the fill value from GDAL, which reports 0 for a variable in no-fill mode.

**Fix.** `list_missing_values` derives the missing values from the attributes and the type alone. Readers disagree on
the default fill value of a byte, so that value is refused unless there is a `_FillValue`. A numeric attribute that is
other text, or has the wrong length, is now an error instead of being ignored.

**Test.** `test_values_and_missing_values_equal_those_of_netcdf4` and `test_copied_file_gives_the_same_rain` in
tests/cluster/test_flood_netcdf_encodings.py.
