# The row limit of gauges.csv ignored the members

Found by the independent test of the forecast at 7f9a980. It had 3,000,000 rows despite the limit of 1,000,000.

**Cause.** Gauges were read before the member count.

**Fix.** They are read after it.

**Test.** tests/cluster/test_flood_gauges.py.
