# running-total-decrease-refused

**Found by** the independent test of the clients at a238824.

**Symptom.** A total that fell from 1.1 to 1.0 mm was refused.

**Cause.** In float32 that exceeds 0.1.

**Fix.** The limit has a margin for that rounding.

**Test.** `test_undeclared_marker_in_a_grid_is_refused_unless_a_total_passes_it` in tests/cluster/test_flood_series.py.
