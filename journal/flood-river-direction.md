# The direction of a river is decided only where its fall is clear

**Problem.** Every low point of the outline drains, so the ends at which a river enters must be closed. Release 0.7.0 guessed them from trends,
the inflows' positions, junction angles and four later corrections, in about 850 lines. Each fix moved the error elsewhere:
[level rivers](bug-level-river-loses-water.md), [short side channels](bug-short-side-channel-drains-river.md) and
[forks](bug-inflow-below-fork-closes-outlet.md) still lost water with no warning.

**Decision.** Each end is judged by its own reach, with one test of the slope (`find_clear_direction`). An end that it does not decide is an
error, which gives the `river_outlets` line for each answer. The results show each edge's share of the outflow.

| Option | Why not |
|---|---|
| Demand the outlets for every inflow | It refuses steep rivers too, whose direction is in no doubt. |
| Leave doubtful ends open, and fail afterwards if water left there | The failure would come after the night's computation, and first on the night of a flood. |
| Bound the ends by the discharge's normal depth | The same objection, and a continued forecast could get other edges than its predecessor. |
| `open_edges` beside `closed_edges` | One edge can have an entry and an outlet, and a level river would need two lines. |

**What failed.**

- Paths from a lowest-first flood fill, with the first neighbour as parent, ran to the far end of a channel and back. Even noise-free rivers were
  refused. Paths now take the shortest parent, and keep one cell of each cross-section.
- An only inflow within 8 cells of an end was first taken as the entry. That reversed 2 of the first 60 random rivers, whose inflow was beside the outlet. The banks must now agree.
- An end counted as a channel only if most of its first 16 cells had banks. Side channels of 5 cells then passed for floodplain, and drained up to 23%.
- Least squares on the banks made the gap at a confluence look like noise. The banks have a median fit.
