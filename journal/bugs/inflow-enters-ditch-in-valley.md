# inflow-enters-ditch-in-valley

**Found by** the independent test of the clients at a238824.

**Symptom.** An inflow across a valley entered a ditch behind the levee, and the river stayed dry.

**Cause.** Bank heights were measured towards the line's ends, so the valley's sides made the lowest cell the clearest channel.

**Fix.** A second channel that has two thirds of the first one's depth below the ridge between them makes the line an error.

**Test.** `test_edge_inflow_across_a_valley_with_a_ditch_is_refused` in tests/cluster/test_flood_river_course.py.
