# With a file for each member, a short or repeated member was no error

Found by the independent test of the forecast at 7f9a980. A truncated file got a warning, and a copy of another member
got none.

**Cause.** Members were compared only within each file.

**Fix.** rainfall_ensemble.cpp compares the members of all files. One that ends within the forecast and before another
is an error, as is one that lacks a time of its own model run. A member repeats another if model, run and number are
equal, or if the files are. Time-lagged ensembles, which reuse numbers, still pass.

**Test.** `test_ensemble_needs_each_member_once_with_all_times` in tests/cluster/test_flood_grib.py.
