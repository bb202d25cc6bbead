# A time range was read as a time with a UTC offset

Found by the independent test of the forecast at 7f9a980. `15:00-16:00` made the start 16 hours late.

**Cause.** Any offset up to 23 hours was accepted, and could differ in each row.

**Fix.** An offset must be one that a time zone may have. That leaves ranges in the morning, so a series whose offset
advances with its time is refused too. Changes of daylight saving time pass.

**Test.** `test_ambiguous_series_is_refused` in tests/cluster/test_flood_series.py.
