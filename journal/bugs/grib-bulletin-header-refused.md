# grib-bulletin-header-refused

**Found by** the independent test of the clients at a238824.

**Symptom.** A GRIB file was "damaged" if the length before a bulletin contained 7777.

**Cause.** Those digits were taken for the end of a message without a start.

**Fix.** `is_in_bulletin_length` exempts them.

**Test.** `test_length_of_a_bulletin_may_contain_the_end_marker` in tests/cluster/test_flood_grib.py.
