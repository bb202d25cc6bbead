# river-runs-backwards

**Found by** the independent test of the clients at a238824.

**Symptom.** A pool and a mound made a lowland river run backwards: 22 of 264 random rivers.

**Cause.** The highest cell near the channel stood for its bank, so a mound hid the banks' trend. A weak trend of the bed then
decided alone, even against an inflow at the other end.

**Fix.** The lower of the two banks counts. The farther downstream a trend puts the inflow, the more evidence it needs; without
that the scenario is refused. None of 200 rivers of the tester's generator is now wrong.

**Cost.** 33 of those 200, with slopes down to 1 in 10,000 and pools of up to 0.4 m RMS, are refused as ambiguous.

**Test.** `test_pool_and_mound_do_not_reverse_a_river` in tests/cluster/test_flood_river_course.py.
