# A missing hour was accepted in a rainfall grid with steps of 1, 3 and 6 hours

**Found by** the independent test of the forecast at 03b4256.

**Symptom.** The forecast had 4.7 of 44.7 mm of rain, with no warning.

**Cause.** Only steps over 1.5 times the file's usual one were examined, and none if no length had a majority.

**Fix.** Each run of equal steps is also compared with the runs beside it. Steps of 1, 1, 2, 2 hours at the end of a file, or a change
from 3 to 6 hours that comes one step early, are also those of a complete file, so no rule can refuse them.

**What failed.** Counting steps within 20% as equal passed steps of 1, 7, 6, 6 hours, as the independent test at 249bcc8 found
(grid-gap-before-six-hour-steps-accepted). The tolerance is 1%.

**Cost.** A file of amounts or rates with irregular steps and no declared intervals now needs `max_gap_s`.

**Test.** `test_gap_is_refused_among_steps_of_any_length` and `test_time_steps_may_increase_but_not_have_a_gap` in tests/cluster/test_flood_netcdf.py.
