# A SAGA grid's centimetres were read as metres

**Found by** the independent test of the forecast tool at 03b4256.

**Symptom.** A terrain of scaled integers was 100 times too high, and a gauge's warning was missing.

**Cause.** GDAL 3.6 ignores `Z_FACTOR`, `Z_OFFSET`, `UNIT` and the upper end of `NODATA_VALUE`.

**Fix.** All four are read from the header, also in a compressed grid. A VRT of a grid that needs a conversion is refused.

**Test.** `test_saga_header_converts_the_values` in tests/cluster/test_flood_raster_formats.py.
