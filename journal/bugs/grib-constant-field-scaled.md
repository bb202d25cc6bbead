# A uniform GRIB field from ecCodes was read 100 times too small

Found by the independent test of the forecast at 7f9a980. 55 mm with a decimal scale factor of 2 gave 0.55 mm.

**Cause.** ecCodes stores a constant field unscaled, and GDAL applies the factor, as the WMO's formula does. The message
does not say which its encoder did.

**Fix.** A constant field that is not 0 and has a decimal scale factor is refused in both editions, with both readings
in the error. Dry fields are not affected.

**Test.** `test_unsupported_or_ambiguous_message_is_refused` in tests/cluster/test_flood_grib.py.
