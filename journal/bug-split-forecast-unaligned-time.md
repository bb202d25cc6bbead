# split-forecast-unaligned-time

**Found by** the random comparison for split-forecast-rain-only.

**Symptom.** If the save time is not a multiple of 300 s from the first start, rapidly varied flow can differ by centimetres from a
forecast that saves no state at that time.

**Cause.** A round must end at the save time, which the other forecast cannot know.

**Attempt.** Aligned rounds fixed all multiples of 300 s. By calculation, an alignment of 60 s would double the steps of some coarse
terrains and still leave the other times. Replaying from the previous round would need the earlier inputs in the state; it was not built.

**Test.** `test_split_between_two_multiples_of_five_minutes_has_the_same_peaks` in tests/cluster/test_flood_split.py, expected to fail.

**Status.** Open.
