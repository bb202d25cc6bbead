# A run deleted the user's dated copies of rasters

Found by the independent test of the forecast at 7f9a980. `depth_p90-2027-01-08.tif` disappeared.

**Cause.** A pattern of names decided which files were the tool's.

**Fix.** The earlier forecast's summary decides, so directories of earlier releases need no manifest. A file of the
user's that has the name of a new result gets a numbered backup, unless all of a forecast's common files are there: a
pipeline that deletes summary.json would otherwise fill the disk.

**Test.** `test_only_the_files_of_the_earlier_forecast_are_deleted` in tests/cluster/test_flood_publication.py.
