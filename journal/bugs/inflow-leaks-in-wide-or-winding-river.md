# inflow-leaks-in-wide-or-winding-river

**Found by** the independent test of the clients at a238824.

**Symptom.** Up to 61% of an inflow left through the upstream edge of a wide river, or at the apex of a meander.

**Cause.** Two ends were on opposite sides if their paths left the inflow at an obtuse angle.

**Fix.** They are if a cross-section from bank to bank separates them. Of 200 random rivers none is wrong, and 15 are refused.

**What failed.** A funnel that overflows at two points then became an ambiguous river; a basin is now exempt.

**Test.** `test_inflow_in_a_wide_or_winding_river_arrives_downstream_or_is_refused` in tests/cluster/test_flood_river_course.py.
