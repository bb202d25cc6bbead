# Elevations that were declared in feet were read as metres

Found by the independent test of the forecast at 7f9a980. Land at 10 ft stayed dry under a tide of 4 m, in a VRT mosaic
and with `Zunits FEET`.

**Cause.** Only the top band's unit was read.

**Fix.** raster_unit.cpp combines the band, the vertical system, the ArcInfo projection file and all tiles. Declarations
that differ, and declared depths, are refused. The `.prj` of an XYZ file and the unit of a loss raster, which were
ignored, are read too.

**Test.** `test_mosaic_has_the_unit_of_its_tiles`, `test_projection_file_declares_the_elevation_unit` and
`test_loss_raster_is_read_in_its_unit` in tests/cluster/test_flood_raster_formats.py.
