# A truncated CSV or XYZ file could be accepted

Found by the review of the documented limits at 7f9a980. It was a documented limit.

**Cause.** These formats declare no size, and many complete files end without a line break.

**Fix.** Partly fixed. A file without a final line break is now also refused if it ends within quotes, with fewer
decimals than all other values have, or with fewer fields than all other rows. A file that is cut at the end of a row,
or in an integer, is byte for byte another valid file, so no reader can detect it. The same holds for changed bytes
without a checksum, missing rows of an irregular series, and feet that no file declares.

**Test.** `test_ambiguous_series_is_refused` in tests/cluster/test_flood_series.py.
