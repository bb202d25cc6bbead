# split-forecast-unaligned-time

**Found by** the random comparison for split-forecast-rain-only.

**Symptom.** If the save time was not a multiple of 300 s from the first start, rapidly varied flow differed by centimetres from a
forecast that saved no state at that time.

**Cause.** A round had to end at the save time, which the other forecast cannot know.

**Attempt** (4598a5c, undone). A state has the flow of the previous multiple, and the rain and boundary series since then (state format 4, output format 6).
The next forecast replays those steps at negative times. A forecast that ends between two multiples keeps the steps of a longer one,
and interpolates the depths within its last step. Of 150 rapid floods with three random splits each, the worst differs by 2.4 mm.

**What failed.** The replay alone left 3 of 48 chains over 1 cm, because a forecast that ended at the split shortened its last steps.
Dividing the last round into rounds of powers of two left 7 of 150, and a shorter last step without interpolation 1.

**Why it was undone.** It caused [replayed-state-changes-volume](bug-replayed-state-changes-volume.md) and
[fractional-split-loses-rain](bug-fractional-split-loses-rain.md), which are worse. A right replay needs the whole earlier scenario in the state:
its boundaries, storms, losses and member factors. The alternative is to store both flows, and to replay only if a checksum of those settings matches.

**Test.** `test_split_between_two_multiples_of_five_minutes_has_the_same_peaks` in tests/cluster/test_flood_split.py, expected to fail.

**Status.** Open.
