# An inflow along an edge entered behind the levee

Found by the independent test of the forecast at 7f9a980. A NODATA wedge, a ditch or a pit left 0, 24 and 0 of 30 m³/s
between the levees.

**Cause.** An `edge` was the raster's outermost row without its NODATA. Any channel at the river's level was one of its
arms, and the lowest cell was taken for a channel even in a pit.

**Fix.** `list_edge_cells` follows the terrain behind a border or a wedge, for stages too. Channels are arms only if the
bar between them is at most 1 m high. A second channel at the same level, or a lowest cell in a closed depression beside
a channel, is an error with both locations.

**Cost.** A line across a high island is refused, and needs an inflow for each arm.

**Test.** `tests/cluster/test_flood_river_course.py`: three wedges, two ditches and a pit, which all fail with 0.3.0.
