# increasing-time-steps-refused

**Found by** an independent test, as a lead.

**Symptom.** A rainfall grid without declared intervals was refused if its steps grew from 1 to 3 to 6 hours.

**Cause.** Each step over 1.5 times the usual one was a gap.

**Fix.** It is not if no later step is shorter. A single longer step is accepted only in a running total, where it loses no rain.

**Test.** `test_time_steps_may_increase_but_not_have_a_gap` in tests/cluster/test_flood_netcdf.py.
