# A full disk under the log file aborted every scenario

Found by the independent test of the forecast at 7f9a980. The command ended with SIGABRT, and a valid scenario had no
forecast.

**Cause.** `fmt::print` throws, also in the handler that reports the first exception.

**Fix.** All output goes through standard_streams.cpp, which does not throw, ignores SIGPIPE and occupies closed
descriptors. Only a lost `--json` report changes the exit code. What libraries print on standard output now goes to
standard error: GDAL's GRIB1 decoder corrupted the JSON.

**Test.** tests/cluster/test_flood_streams.py.
