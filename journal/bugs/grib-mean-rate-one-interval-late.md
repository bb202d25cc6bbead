# Mean GRIB rain rates fell one interval late

Found by the independent test of the forecast at 7f9a980. Means in GRIB1, in templates 4.10 and 4.12, and in cfgrib's
NetCDF were taken as instantaneous rates.

**Cause.** Every product that the tool did not know was treated as instantaneous.

**Fix.** grib_product.cpp reads the times from the message itself, for listed templates, indicators and units, and
refuses others. It refuses an interval whose end contradicts its length, because GDAL uses the one and ecCodes the
other. Negative lead times and GRIB1 units of 15 and 30 minutes are now read. In NetCDF, `GRIB_stepType` counts as
`cell_methods`.

**Test.** `test_mean_rate_applies_to_its_declared_interval` and `test_grib1_totals_may_restart` in
tests/cluster/test_flood_grib.py.
