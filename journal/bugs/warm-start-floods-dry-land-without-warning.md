# After a warm start, a flooding polder counted as permanent water

Found by the independent test of the forecast at 7f9a980. It flooded to 2 m with no row in warnings.csv. With the same
cause, it had no losses (split-forecast-losses-depend-on-lowest-stage).

**Cause.** Permanent water was everything connected to a stage below its lowest level within this forecast, whatever the
initial state held.

**Fix.** A state (format 2) stores the permanent water, and the next forecast keeps only what is in both. So a chain has
the permanent water of one long run. For a state of format 1, or `initial_water_level`, a cell must start with at least
half its depth at the lowest level. That rule alone would lose the warning on the third night, when the polder is full.

**Test.** `test_polder_behind_an_overtopped_levee_is_never_permanent_water` in tests/cluster/test_flood_warm_start.py.
