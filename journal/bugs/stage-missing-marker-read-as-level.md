# A tide gauge's -99 was read as a level

Found by the independent test of the forecast at 7f9a980. The sea drained and refilled, which raised flood warnings.

**Cause.** Any level above -990 m was accepted.

**Fix.** In every series, a value of only nines that is far from all others is an error. A gap between two equal low
waters of a stage no longer passes as base flow.

**Test.** `test_ambiguous_series_is_refused` in tests/cluster/test_flood_series.py.
