# The `timestamp` column was ignored beside `time_s`

Found by the independent test of the forecast at 7f9a980. Lead times were taken as seconds from `start_time`, which
shifted the rain by 6 hours.

**Cause.** The first matching name won, and that was `time_s`.

**Fix.** `timestamp` has priority, because it does not depend on an origin. Two value columns under different accepted
names are an error.

**Test.** `test_series_gives_the_same_rain` in tests/cluster/test_flood_series.py.
