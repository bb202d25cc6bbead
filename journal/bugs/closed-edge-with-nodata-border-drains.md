# A closed edge drained through a NODATA border

Found by the independent test of the clients and guards at 7f9a980. With four closed edges and one NODATA row, 10,225 of
15,600 m³ left.

**Cause.** The wall stood outside the raster, and the NODATA in front of it was an outlet.

**Fix.** `close_faces_behind_nodata` closes the faces that look at a closed edge across NODATA, the steps of a wedge
along it, and every face if all four edges are closed. The bed levels are unchanged, so saved states keep their terrain
checksum.

**Test.** `test_closed_edge_applies_behind_a_nodata_border` in `tests/cluster/test_flood_river_course.py`, whose four
cases with a closed low edge fail with 0.3.0.
