# A timestamp column without dates replaced time_s

Found by the independent review of the flood fixes at 09b98a0.

HHMM values were read as seconds, so 1.4 mm fell instead of 50. `time_s` now has priority over numbers and times of
day. Test: two cases of `test_series_gives_the_same_rain`.
