# An unquoted 1,250 was read as 1

Found by the independent test of the forecast at 7f9a980. The row `1800,1,250,` passed under a header of three columns.

**Cause.** Trailing empty fields were dropped before they were counted.

**Fix.** A row that has more fields than another is an error if it could also be read with a comma inside a number.
Requiring the header's count of every row would refuse loggers that end each row with a comma, and typed files with
occasional remarks.

**Test.** `test_ambiguous_series_is_refused` in tests/cluster/test_flood_series.py.
