# Further leads of the tests of 03b4256 and later changes

These were seen once or only by reading. None was reproduced, and none was changed.

| Lead | Assessment, by reading |
|---|---|
| A result that 0.5.0 stored is not refused after a later quarantine | True: that release did not record the result's sites |
| `neap readmit` also clears the quarantine of an earlier data directory at that address | True. The command names a machine, and the operator vouches for it |
| A stalled verified program may show `queued` while half of the pool is idle | Not examined |
| The 10-minute wait for a second site keeps counting while the retry runs there | True. It matters only if that run fails too |
| A wrong slot index or declared access from a faulty site fails the program | True: it fails a later task, like [any wrong value](bugs/rare-wrong-result-escapes-audits.md) |
| A large put commits just before the reset of a recovery | Its chunks were on two disks that are lost, which the plan reports |
| A line gauge on a flat channel bottom differs by 2 cm between north-up and south-up rasters | Not examined |
| Freeing 200,000 names took over 60 s once | The host's disk was stalling. It took 13 s on tmpfs |
| 20 of 1,204 crops of real terrain that 0.6.0 ran are refused as ambiguous, all in a tidal marsh | Part of [plain-river-refused](bugs/plain-river-refused.md) |
| Loading a terrain of 1,500 by 1,500 cells with 19 inflows took 7.5 s instead of 2.5 s | One run. The search of forks costs that |
| Two missing rain fields pass if five-minute times alternate by 2 s before hourly steps | Not examined |
| A task that never ends after a wrong access is audited only once three other sites have run it | True. A busy pool delays that |
| An early wrong request in a long task can time out every auditor, and fail the program | Not examined. The audit's timeout comes from the faulty run's time |
| `find_newer_copies` can cause a reset that the plan does not count | Not examined |
| 39 of 80 forecasts had not ended 20 s after a recovery from an old disk | Not examined. Such a recovery now resets the shards |
