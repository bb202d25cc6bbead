# wrong-value-fails-verified-program

**Found by** an independent test of default verification before release 0.5.0.

**Symptom.** With one miscomputing site, 5 of 11 verified forecasts failed with "cannot truncate element".

**Cause.** A wrong value makes a later task fail on every site, so retries confirm the failure. Only outputs were compared between runs,
and the first failure of any run was published.

**Fix.** A failed run is a run whose result is "failed", on all sites of its filter. It is paired and outvoted like any other. All
failures count as equal, since timing decides which task fails first. Unlike an output, a failure does not wait for a second site
to join, unless another run has succeeded.

**Cost.** A verified program with a real error fails after two runs.

**Tests.** `VerifiedProgram.OutvotesASiteWhoseResultsMakeALaterTaskFail` and `FailsWithTheErrorThatTwoRunsHaveHad`. On real sites,
`test_miscomputing_site_fails_no_forecast` failed 2 of 16 times with 0.5.0, and none of 16 with the fix.
