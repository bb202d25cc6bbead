# `collect` left an earlier night's forecast in place

Found by the independent test of the forecast at 7f9a980. After `collect --remove`, a name that was not submitted again
kept its old files, with exit code 0.

**Cause.** A name whose program had been removed was skipped, so that `collect --remove` could be repeated.

**Fix.** `collect` records the name and program id in the forecast's directory, as empty directories, because the files
must equal those of `run`. A removed name is skipped only if it is recent and its directory has that program's result.
Every other directory that `collect` wrote is withdrawn, also if the command fails as a whole. Copies under other names
are left alone.

**Test.** `test_collect_keeps_a_removed_forecast_only_while_it_is_current` in tests/cluster/test_flood_publication.py.
