# raster-same-projection-refused

**Found by** the independent test of the clients at a238824.

**Symptom.** A raster with an Esri `.prj` file was refused beside a GeoTIFF terrain of the same northing-first system.

**Cause.** `IsSame` compares the axis order, which such a file lacks.

**Fix.** `is_same_projection` also accepts two systems that give the same positions, for the tiles of a mosaic too.

**Test.** `test_raster_may_spell_the_projection_differently` in tests/cluster/test_flood_raster_formats.py.
