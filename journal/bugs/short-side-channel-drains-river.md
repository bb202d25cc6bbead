# A short side channel drains a river

**Found by** random rivers with tributaries, in the test of [another fix](tributary-inflow-opens-upstream-edge.md). Release 0.6.0 has it too.

**Symptom.** A side channel rises from a river to an edge that is under 36 cells away. Water that backs up to the edge leaves there. There is a
warning only if an inflow is within eight cells of it. Listing that edge in `closed_edges` avoids it.

**Cause**, by reading. `trace_profile` follows the side channel across the river and up its far bank, so the terrain seems to fall clearly to the
edge, and such faces stay open.

**Fix.** A thalweg ends at a bank if it has at least 12 cells, and its whole first third is above its last. Of 20 channels of 3 to 30 cells, with rises of
3 or 20 mm a cell and with or without noise of 2 cm, 18 then delivered all their water.

**Status.** Fixed by [refusing where the fall is not clear](../flood-river-direction.md). The remaining case is now `test_each_line_of_the_refusal_of_a_short_side_channel_has_its_effect`.

The other two have 3 and 7 cells, and rise by no more than the noise. Ending every thalweg at a bank was not tried: a real outlet with a few level
cells below a step would lose its slope, and become a dam.

**Tests.** `test_side_channel_that_rises_to_a_near_edge_drains_nothing` in tests/cluster/test_flood_river_course.py.
`test_short_side_channel_that_rises_to_the_edge_drains_nothing` in tests/cluster/test_known_flood.py has the remaining case, and is expected to fail.
