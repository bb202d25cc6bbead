# ndfd-grib-refused

**Found by** an independent test, as a lead.

**Symptom.** NDFD totals were refused: "the interval ends at ..., but its start and length give ...".

**Cause.** NDFD's forecast time is not the interval's start. It is the end in pygrib's sample files of 2011, and 0 for an interval that has
started in a file of 2020 (Unidata/netcdf-java, issue 606).

**Fix.** For centre 8, the end and the length define the interval if the forecast time is within it. Two of those samples are read once
their parameter is changed to daily rain. No real file of NDFD rain was available.

**Test.** `test_interval_of_ndfd_is_defined_by_its_end` in tests/cluster/test_flood_grib.py.
