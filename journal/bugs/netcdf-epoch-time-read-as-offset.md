# An epoch's time without a colon was read as a UTC offset

Found by the independent test of the forecast at 7f9a980. `hours since 2027-01-09 1800` made all times 36 hours early.

**Cause.** The pattern accepted a space as the sign of an offset.

**Fix.** An offset other than 0 needs a sign, a preceding time and a value that a time zone may have. UDUNITS and cftime
read this form differently, so it is refused.

**Test.** `test_ambiguous_attribute_is_refused` in tests/cluster/test_flood_netcdf_encodings.py.
