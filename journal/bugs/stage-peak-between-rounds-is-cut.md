# The peak of a stage within a round was cut off

Found by the independent test of the clients and guards at 7f9a980.

A gauge read 1.868 m instead of 2 m and lost its warning, because a plan had only the levels at the ends of its round.
It now has a level for each step, which costs 8 bytes per step and stage; a peak within a step applies at its end. An
inflow is still averaged over a round. Test: `BoundaryTest.StageReachesAPeakWithinARoundOrAStep`.
