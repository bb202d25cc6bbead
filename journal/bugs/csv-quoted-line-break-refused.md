# A quoted line break made a complete series an error

Found by the independent test of the forecast at 7f9a980. A remark of two lines gave "rain_mm_per_h is missing".

**Cause.** Lines were split before quotes were parsed, by a tokenizer of GDAL that also treats backslashes and inch
marks as quoting.

**Fix.** csv_record.cpp parses records by RFC 4180. A stray quote could now hide rows, so a quoted field that contains
what looks like a row is an error.

**Test.** `test_series_gives_the_same_rain` in tests/cluster/test_flood_series.py.
