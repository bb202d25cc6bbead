# A NODATA seam drained a river

Found by the independent test of the forecast at 7f9a980. A seam that also touched a pond or another seam was accepted,
and the gauge below it had no flow.

**Cause.** One pair of rim cells was tested for a whole connected void.

**Fix.** `find_interrupted_flow` tests each row and column of a narrow void that lies between banks. A gap that is open
to the outside is also refused without a channel, if it is 24 cells long, or at least 6 and cuts the terrain apart: it
would remove all water that reaches it. Interpolation remains rejected
([flood-boundaries.md](../flood-boundaries.md#voids)).

**Not covered.** Small enclosed voids that are close to each other or to an edge, or lie in a steep channel, still get
only the warning.

**Test.** `tests/cluster/test_flood_river_course.py`: 12 random seams, of which 11 fail with 0.3.0, and five ragged
outlines that must be accepted.
