# A truncated PCRaster terrain was accepted

Found by the independent test of the forecast at 7f9a980. With 60 to 99% of the bytes, the forecast had other depths and
no warning.

**Cause.** GDAL's driver ignores a short read, and the tool accepted all of GDAL's drivers untested.

**Fix.** The size is compared with the header. Only drivers for which a test shows right values and a refused truncation
are accepted. A VRT tile whose size has changed is an error too.

**Test.** `test_format_is_read_whole_or_refused` and `test_tile_that_has_become_smaller_is_refused` in
tests/cluster/test_flood_raster_formats.py.
