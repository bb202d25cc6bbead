# The .prj file beside a TIFF was ignored

Found by the independent test of the clients and guards at 7f9a980.

Cells of 10 ft were read as 10 m, because most GDAL drivers read no .prj file. `read_reference_system` now reads it for
GDAL rasters and mosaic tiles that have no system. Tests: the `projection_file` tests in test_flood_raster_formats.py.
