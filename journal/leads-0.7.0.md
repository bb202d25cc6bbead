# Further leads of the tests at 03b4256

These were seen once or only by reading. None was reproduced, and none was changed.

| Lead | Assessment, by reading |
|---|---|
| A result that 0.5.0 stored is not refused after a later quarantine | True: that release did not record the result's sites |
| `neap readmit` also clears the quarantine of an earlier data directory at that address | True. The command names a machine, and the operator vouches for it |
| A stalled verified program may show `queued` while half of the pool is idle | Not examined |
| The 10-minute wait for a second site keeps counting while the retry runs there | True. It matters only if that run fails too |
| A wrong slot index or declared access from a faulty site fails the program | True: it fails a later task, like [any wrong value](bug-rare-wrong-result-escapes-audits.md) |
| A large put commits just before the reset of a recovery | Its chunks were on two disks that are lost, which the plan reports |
| A line gauge on a flat channel bottom differs by 2 cm between north-up and south-up rasters | Not examined |
| Freeing 200,000 names took over 60 s once | The host's disk was stalling. It took 13 s on tmpfs |
