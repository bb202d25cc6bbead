# An audit mismatch aborts one site after another

**Found by** the independent test of execution at 7f9a980.

**Symptom.** A dispute about a task with 24 ranges of one 16 MiB item aborted three of four sites.

**Cause.** The inputs had the body once for each range, and a message over 256 MiB reached an assertion.

**Fix.** Two other fixes remove both causes: a task holds each body once (retry-sends-item-for-each-range.md), and messages
are fragmented (oversized-reply-aborts-site.md). The original case passes.

**Test.** `test_dispute_about_many_ranges_of_a_large_item_stops_no_site`, and those of the two fixes. Without the first fix it fails,
since the inputs are then too large for a required audit.
