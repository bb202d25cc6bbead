# split-forecast-unaligned-time

**Found by** the random comparison for split-forecast-rain-only.

**Symptom.** If the save time was not a multiple of 300 s from the first start, rapidly varied flow differed from a forecast that
saved no state. In 0.6.0, 104 of 200 chains of rapid floods with about three random splits differed by over 1 cm, and up to 21 cm.

**Cause.** A round had to end at the save time and at the end, which the other forecast cannot know.

**Fix.** Neither time changes a round. A partial round computes the steps up to it, and a fraction of the last step's transfers. The next
forecast applies the rest of them, and finishes the round with the saved bank factors. Nothing is replayed: the state is the water at its time,
so any scenario starts with exactly that. A scenario that the round does not suit starts a new one. A state before the end is computed on a copy.
Inflows, [rain and losses](split-changes-infiltrated-rain.md) now apply at their own times, because a round's mean depends on later times.

**Measured.** 700 chains of rapid floods differ by at most 0.4 mm, and 222 with all other inputs by 2.3 mm. In 107 chains that change
boundaries, edges, losses, roughness and `steps_per_round`, some from a state of 0.6.0, no water or rain was lost, and `--local` wrote the files of `--sequential`.

**What failed.** 4598a5c replayed from the previous multiple, which caused [replayed-state-changes-volume](replayed-state-changes-volume.md) and
[fractional-split-loses-rain](fractional-split-loses-rain.md). Without a tolerance, the rounding of times applied a stage's peak
for a second step in 4 of 300 chains.

**Cost.** State format 4 and output format 6; older ones load. Results change if an inflow varies, or the duration or save time is not a multiple
of 300 s. Saving within a round computes it twice, with a second copy of the tile's state, and adds a raster to the state file.

**What remains.** A forecast can end within a round that a longer one finds unstable and reruns (`restart_count`). It lacks the later rain and depths that decide
this, so the chain takes other steps: up to 1.7 cm in 10 runs beside a pit that fills by 5 m a minute. Running 120 s beyond the save time avoids it.
Two of 53 chains on larger terrains differed by 1.5 and 4.3 cm. Both start with a dam break of over 10 m, to which the model does not apply, and which probably
amplifies rounding errors. In 0.6.0, the second differs by 27 cm even at multiples of 300 s.

**Test.** tests/cluster/test_flood_split.py, where `test_split_within_an_unstable_round_has_the_same_peaks` is expected to fail.

**Status.** Open.
