# A mosaic's alpha band erased valid terrain

**Found by** the independent test of the changes 03b4256..be2e501. a021761 caused it, and no release has it.

**Symptom.** In a VRT of overlapping tiles with both NODATA and an alpha band, 2,900 of 6,000 valid cells became NODATA.

**Cause.** [That fix](alpha-band-read-as-terrain.md) applied both. A VRT skips a tile's NODATA cells, but copies their alpha of 0.

**Fix.** As in GDAL, a NODATA value takes precedence. A further test found the same loss with `gdalbuildvrt -vrtnodata None`, so the alpha band of a mosaic
of several tiles is never applied.

**Test.** `test_transparent_nodata_of_a_tile_does_not_erase_its_neighbour` in tests/cluster/test_flood_raster_formats.py.
