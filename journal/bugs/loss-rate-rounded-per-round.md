# Loss rates were rounded in every round

Found by the independent test of the forecast at 7f9a980. On cells of 0.5 m, 28.8 mm of runoff became 32.3 mm, or 0 with
`steps_per_round = 1`.

**Cause.** Each round's loss was rounded to the nearest quantum, so equal rounds had equal errors. Inflows and the rain
under storms were rounded likewise.

**Fix.** All three are truncated after adding an offset that is a hash of the round's start time, so the errors cancel
and no mode differs. The same case now gives 28.8 and 29.2 mm. Rounding running totals, as for uniform rain, would need
64-bit arithmetic for each cell. Results with losses, inflows or storms are no longer byte-identical with earlier
releases.

**Test.** `test_short_rounds_have_the_stated_rates` in tests/cluster/test_flood_warm_start.py.
