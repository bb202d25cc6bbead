# An inflow left through the upstream edge

Found by the independent test of the forecast at 7f9a980. With a pool at the upstream edge, 4.8 of 30 m³/s arrived
downstream.

**Cause.** `close_upstream_faces` compared two single bed levels, which undulations dominate, and required the upstream
end to be the nearer one.

**Fix.** `find_river_ends` traces the channel to its ends on both sides of the inflow, and fits lines to the bed and to
the banks along the whole course. A fall counts if it is three times the RMS of the residuals. Without a trend, a river
runs towards its only stage, or away from an inflow in its first third; that is a convention, which level test channels
rely on. Contradicting trends and all other cases are an error that names both ends.

**Cost.** Up to six flood fills, of a byte a cell, for each inflow that is not on the outline. They were not timed.

**Not covered.** For an inflow on a tributary, on the outline or without banks, the earlier rule alone still closes
faces.

**Test.** `tests/cluster/test_flood_river_course.py`: 20 random beds deliver the inflow, of which 17 fail with 0.3.0.
