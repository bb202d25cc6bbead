# known-n15-undetectable-damage

**Found by** the review of the documented limits.

**Symptom.** Some truncated text files, changed bytes, missing rows of an irregular series and undeclared feet are accepted.

**Fixed part.** Each of 20 raster formats was cut at ten lengths, in up to four types. Only ILWIS and the last value of an ASCII grid of noise
were misread. ILWIS is fixed, and an XYZ grid now has the ASCII grid's check of its last value.

**Why the rest stays.** Each such file is byte for byte a valid file of other data: a smaller grid, another number, fewer break points or
a terrain in metres. Refusing it would refuse that one too.

**Test.** `test_xyz_grid_that_lacks_its_last_rows_is_refused` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
