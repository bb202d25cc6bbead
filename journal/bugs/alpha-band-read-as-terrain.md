# Transparent cells were land at 0 m

**Found by** the independent test of the forecast tool at 03b4256.

**Symptom.** A Float32 terrain from `gdalwarp -cutline -dstalpha` got a dike at 0 m around its polder.

**Cause.** GDAL's mask uses an alpha band only if it is Byte or UInt16, and there is no NODATA value.

**Fix.** Without a NODATA value, an alpha band of any type is applied. With one, a transparent cell is NODATA only if its value is 0. A VRT that drops such a band is refused, and so is a mosaic of several such tiles, in which one tile's transparent cells overwrite another's values.

**Test.** `test_transparent_cells_are_nodata` in tests/cluster/test_flood_raster_formats.py.
