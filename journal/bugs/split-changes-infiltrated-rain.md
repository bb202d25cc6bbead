# A split at a change of the rain altered the losses

**Found by** the independent test of the forecast at 485ea49. 0.6.0 has it too.

**Symptom.** With infiltration, and rain from 18:07, an underpass was 1.712 m deep if the forecast was split then, and 1.658 m if not. It is 1.697 m.

**Cause.** A round spread its rain evenly, so dry seconds took losses from later rain. It took the other losses only at its end.

**Fix.** Each step has its own rain and losses, divided at the rows of the rainfall. A round uses at most 128 rows, and fewer of a grid
of over 1,024 cells, down to 2; its total is exact in any case.

**Cost.** Results change if there are losses, or rain rows between multiples of five minutes. On a loaded machine, the median CPU time of one such forecast rose by 20%, and of another by 35%.
An independent test measured 2 to 4.6 times the CPU time of 0.6.0 with one-minute rain, or a five-minute grid that is offset from the start. See also [the benchmark](../cost-of-fixes.md).

Of 224 random forecasts, 12 differ from 0.6.0 by over 10 cm in a peak or 2% in stored volume. Eight were compared with 0.6.0 at one step a round. Six are now much nearer to that,
one is as far (11 cm), and one is farther: 31 cm instead of 2 cm. It differs in five cells, around an inflow that starts with 40 m3/s on one dry cell.

**Test.** `test_rain_that_starts_within_a_round_has_only_its_own_losses` and `test_split_with_high_losses_has_the_same_peaks` in tests/cluster/test_flood_split.py.
