# gauge-marker-hides-flood

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A gauge's marker hid the flood under it. On a flat map, the y label overprinted the caption.

**Cause.** The marker was opaque, and the label was longer than the map was high.

**Fix.** The marker is a ring with its number beside it, and a flat map has a margin.

**Test.** `test_marker_leaves_the_map_under_it_visible` and `test_label_of_a_flat_map_stays_below_its_caption` in
tests/cluster/test_flood_report.py.
