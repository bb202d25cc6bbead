# `.previous/` mixed two forecasts

Found by the independent test of the forecast at 7f9a980. After a kill during publication, the next run moved the new
rasters over the old ones.

**Cause.** Files were moved there whether or not they had a summary.

**Fix.** The staged summary lists the files of an interrupted publication, which are deleted first. Only the files of
`.previous/summary.json` that are not yet there are moved.

**Test.** `test_kill_at_any_rename_mixes_no_forecasts` in tests/cluster/test_flood_publication.py. The original script
no longer reaches its kill point, because strace counts calls for each thread and the withdrawal has moved to the main
thread.
The project test still reaches every rename: it asserts that more runs were killed than a forecast has files.
