# verified-forecast-stays-on-throttled-site

**Found by** the independent test of default verification at 005adbc.

**Symptom.** On three one-worker sites, the workers of the site with a forecast's first run got 10 ms of each 100 ms. The forecast,
which takes 10 to 13 s, was still in that run after 38 to 49 s, with no suspension and two idle sites. Release 0.4.0 does the same with
`--verify`, but now it applies to every forecast. With two working sites, one of which is nearly stopped, optional verification also
waits for the slow run. The results stay right.

**Cause**, by the tester's reading. Overdue tasks stay within a run's filter, so a run on one site is judged only by audits. These
suspend it after several slow samples in a row, and a throttled site runs most short tasks at full speed.

**Status.** Open. No fix has been tried. A comparison of the run's total task time with that of its audited samples would show such a
site; the run already moves once its site is suspended.

**Workaround.** `--no-verify`, or `neap leave` for that site.

**Test.** `KnownBug.VerifiedRunLeavesAThrottledSite` in tests/simulation/retry/verified_program_test.cpp, expected to fail.
