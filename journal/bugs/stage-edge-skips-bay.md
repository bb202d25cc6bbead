# stage-edge-skips-bay

**Found by** the independent test of the clients at a238824.

**Symptom.** A stage on an edge omitted a second bay behind a NODATA border, which stayed dry.

**Cause.** Omitted cells were checked only if the terrain touched the edge nowhere.

**Fix.** They are always checked. Those that the stage's water reaches anyway, as the sides of an estuary, are accepted.

**Test.** `test_stage_edge_that_omits_a_second_bay_is_refused` in tests/cluster/test_flood_river_course.py.
