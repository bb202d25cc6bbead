# A damaged PNG-packed GRIB message was read as no rain

Found by the independent test of the forecast at 7f9a980. One changed bit turned a message's 40 mm into 0.

**Cause.** GDAL's `g2_unpack7` ignores the result of `pngunpack`.

**Fix.** The checksum of each PNG chunk, and the image's size and depth, are verified before decoding. That reads the
packed bytes once more.

**Test.** `test_changed_bit_of_png_data_is_refused` in tests/cluster/test_flood_grib.py.
