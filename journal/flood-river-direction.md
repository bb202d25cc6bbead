# The direction of a river is decided only where its fall is clear

**Problem.** Every low point of the outline drains, so the ends at which a river enters must be closed. Release 0.7.0 guessed them from trends,
the inflows' positions, junction angles and four later corrections, in about 850 lines. Each fix moved the error elsewhere:
[level rivers](bugs/level-river-loses-water.md), [short side channels](bugs/short-side-channel-drains-river.md) and
[forks](bugs/inflow-below-fork-closes-outlet.md) still lost water with no warning.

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
- Two batches of fresh seeds each found further errors: a reach of 5 cells that took the river's slope from the cells beyond its junction; a steep outlet that an inflow
  7 cells above it closed; a levee's crest that the shortened path skipped; and a pool that kept an end open beside an inflow on the outline.

**Result**, on seeds that were not used before the last change, with `--sequential` on one host. `tests/cluster/random_rivers.py` has the two generators. A river is wrong if 1% of its
inflows leaves at another edge than its outlets, or if an outlet holds water back. The crops are random boxes around a point of a channel in four real terrains (a gully,
a small catchment, SRTM mountains and a tidal marsh), and are compared with the discharges across the same box in the whole terrain.

| Rivers | 0.7.0: right, refused, wrong | Now: right, refused, wrong | Refusals that were right with their line |
|---|---|---|---|
| 120 straight, seeds from 3000 | 86, 23, 11 | 40, 80, 0 | 79 |
| 120 winding, seeds from 3000 | 95, 19, 6 | 60, 59, 1 | 58 |
| 74 crops | 60, 7, 7 | 52, 22, 0 | 21 |

The generators favour nearly level rivers, and 16 of the crops' refusals are in the marsh. The wrong and the unresolved cases of this batch were not traced; in one, 97% of the
water left through an upstream end that the error had not listed. The crops' zero is partly luck: the two earlier
batches had 5 and 4 wrong of about 80, and 0.7.0 was wrong on all but one of those too. In the one that was traced, the crop's edge cuts along the channel and the terrain falls across it, so the crop itself does not show that the water stays.

**Cost.** Over half of the generated rivers and 30% of the crops need one more line, and so does `examples/flood/river.toml`. That example's largest depth changes by over 1 cm in 78 of 30,000 cells, by up to 0.31 m, in its north-east
corner, far from the river. A command that loads 4000 by 4000 generated cells with one inflow takes 7.6 s, where 0.7.0 refused it after 4.4 s (one run each, on a busy host).

## The remaining wrong rivers, traced

The three cases above, and six from 600 further rivers (seeds from 4000), were plotted and traced.

| Cause | Rivers | Verdict |
|---|---|---|
| A junction cuts a reach to under 20 cells, and one side of an undulation fills it. The end was left open, and the error did not mention it | straight 3057, 4140 | A bug: 97 and 11% left upstream |
| An inflow 4 cells above an outlet made it an entry, and the error did not mention it | straight 4129 | A bug |
| The generator's tributary fades out, so the inflow lies on a plain, and sheet flow reaches the nearest edge | winding 3011, 3030, 4124, 4168 | Right for that terrain |
| Three inflows exceed the channel, and 1.7% leaves over the bank | straight 4017 | Right |
| Two carved valleys overlap, so that the bed rises by 1.1 m and the banks by 1.9 m towards the labelled outlet | winding 4081 | Right for that terrain |

All three bugs were in rivers that were refused anyway. So the error now also asks about the ends that weak evidence had decided, and each of its lines includes the certain outlets.
A list that omits a weakly falling end is an error, because it would otherwise close an outlet of an earlier scenario in silence.

**What failed.**

- Refusing a river that enters nowhere and leaves its inflow in both directions caught only 3057. Closing its northern edge then changed two other reaches, and closed their unlisted outlets. That is why
  a line now lists the certain ones.
- Treating every short reach as undetermined refused 28 test scenarios that run rightly.

**Result**, on 600 fresh rivers (seeds from 5000): 268 were right, 329 were refused and then right, and 3 count as wrong. All three have an inflow on a plain with no channel, as above. The judge was not changed for them.
A short reach still decides its end if no other end is in doubt.
