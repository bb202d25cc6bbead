# Packing noise in a running total was read as rain

Found by the independent test of the forecast at 7f9a980. A total that alternated by 0.09 mm left 10.8 mm after 240
times.

**Cause.** Each decrease counted as 0, and each recovery as rain.

**Fix.** A decrease is subtracted from the following increases.

**Test.** `test_packing_noise_of_a_running_total_is_not_rain` in tests/cluster/test_flood_grib.py.
