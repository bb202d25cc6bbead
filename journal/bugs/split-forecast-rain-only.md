# split-forecast-rain-only

**Found by** the independent test of the forecast at 7f9a980.

**Symptom.** A split forecast differed from the whole one by 4 cm on steep terrain. Of 204 random scenarios with rapid inflows and
tides, 28 differed by over 1 cm and up to 13 cm in 0.4.0; seed 15041 by 9 cm.

**Cause.** The two took different time steps. A run with one step a round differs from the default by as much, up to 27 cm, so
no treatment of rain alone could meet 1 cm. The steps differed because the save time shifted all later rounds, the planner
forgot its depths and floors, it looked 120 s beyond the split, and only a cold start counted the depth of a stage's basin.

**Fix.** A round ends every 300 s from the first forecast's start, and no plan looks beyond that. State format 3 stores each
member's `StepHistory`. Rounding offsets depend on the time since the first start. 103 random splits at such times differed by
at most 1.4 mm, and 86 at any time by at most 1.7 mm from the run that saved them. Formats 1 and 2 still load. See
[split-forecast-unaligned-time](split-forecast-unaligned-time.md) for the rest.

**What failed.** A random rounding of each round's rain missed a test's volume by 6 parts in a million.

**Cost.** By calculation, half a round in 300 s on average: 2% more steps with rounds of 10 s, and up to 33% with the longest. All results
change slightly. A floor on the depth now lasts a day, so a longer forecast may restart again.

**Test.** tests/cluster/test_flood_split.py.
