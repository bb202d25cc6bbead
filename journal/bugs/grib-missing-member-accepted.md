# A GRIB ensemble that lacked a member was accepted

Found by the independent test of the forecast at 7f9a980. Members 0, 1 and 3 passed for a declared count of 3, which
excluded the control.

**Cause.** Only counts were compared.

**Fix.** A gap in the member numbers of GRIB or NetCDF files is an error unless `member_count` is set. For GEFS (centre
7, process 107), the control is added to the declared count; that rests on published header listings, and no real GEFS
file was read. For another model whose count excludes the control, a missing first or last member shows only with
`member_count`.

**Test.** `test_ensemble_needs_each_member_once_with_all_times` in tests/cluster/test_flood_grib.py.
