# A command that failed before its first job left the old summary

Found by the independent test of the forecast at 7f9a980. An unreadable key, a repeated name or an unreachable cluster
left the previous night looking current.

**Cause.** Only a job withdrew its directory's forecast.

**Fix.** `withdraw_forecasts` runs before the command connects, and after a usage error. The summary is first renamed
within its directory, which needs no space on a full disk.

**Test.** `test_command_that_fails_as_a_whole_withdraws_its_forecasts` in tests/cluster/test_flood_publication.py.
