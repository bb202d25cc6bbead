# A gauge name with a leading non-ASCII symbol got no apostrophe

Found by the independent test of the forecast at 7f9a980. A full-width equals sign was written unchanged.

**Cause.** Every non-ASCII byte counted as a letter.

**Fix.** ICU classifies the first character.

**Test.** tests/cluster/test_flood_gauges.py.
