# A short side channel drains a river

**Found by** random rivers with tributaries, in the test of [another fix](bug-tributary-inflow-opens-upstream-edge.md). Release 0.6.0 has it too.

**Symptom.** A side channel rises from a river to an edge that is under 36 cells away. Water that backs up to the edge leaves there. There is a
warning only if an inflow is within eight cells of it. Listing that edge in `closed_edges` avoids it.

**Cause**, by reading. `trace_profile` follows the side channel across the river and up its far bank, so the terrain seems to fall clearly to the
edge, and such faces stay open.

**Attempt.** None. The profile decides the slope of every outlet, so a fix changes the results of other forecasts.

**Test.** `test_short_side_channel_that_rises_to_the_edge_drains_nothing` in tests/cluster/test_known_flood.py, expected to fail.

**Status.** Open.
