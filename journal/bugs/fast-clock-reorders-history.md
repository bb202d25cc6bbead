# A fast clock reordered the history

**Found by** the independent test of the operator's tools at 03b4256.

**Symptom.** With the servers two minutes ahead of the reader, a dead site was listed as crashed, and then as joined.

**Cause.** Each time became the later of its two readings that was not in the future. For an old event of a fast clock, that is the unconverted one.

**Fix.** The times of a fast clock are always converted. Only a program's event keeps its time if the conversion would drop it from the listing, since an earlier primary may have dated it correctly.

**Test.** `test_fast_clock_moves_no_old_event_past_a_new_one` in tests/cluster/test_wrong_date.py. A first version gave the reader the wrong clock too, and so failed with and without the fix.
