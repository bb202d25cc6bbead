# GRIB rain in three packings was read as 0

Found by the independent test of the forecast at 7f9a980. Second-order and IEEE packing in GRIB1, and PNG packing with
12 bits in GRIB2, gave 0 mm instead of 55, with exit code 0.

**Cause.** GDAL 3.6's `ReadGribData` ignores the status of its decoder and returns whatever the buffer holds. The tool
trusted GDAL to report what it could not decode.

**Fix.** grib_packing.cpp accepts only listed packings, and compares the value count with the grid, the bitmap and the
size of the data before GDAL decodes a field. GDAL's source showed two more faults, which are covered too: integers of
32 bits overflow, and only a message's first field has a NODATA value. GRIB is refused as terrain or as a VRT source,
where these checks do not run. Linking ecCodes instead was rejected: it has 44 MB of tables, and aborts the process on
some inputs, as it did twice while the tests were written.

**Test.** `test_unsupported_packing_is_refused_until_it_is_converted` and `test_values_equal_those_of_eccodes` in
tests/cluster/test_flood_grib.py.
