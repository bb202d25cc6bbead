# stalled-program-shown-as-queued

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A program that awaited a missing item changed from "stalled" to "queued" when a forecast with an earlier deadline
took four of six cores, and its alert ended.

**Cause.** `is_queued` asked only whether earlier deadlines used over half of the cores.

**Fix.** A program is queued only if the pool is 90% full, now or on average, and if its silence has no gap of the stall limit in
which the pool had cores and no earlier deadline ran. The second rule keeps the alert when a forecast takes all cores. A program
that stops only after earlier deadlines have filled the pool could not run anyway, and is stalled once they free some cores.

Reporting each program's ready frames would be exact, but needs a report whenever that count reaches or leaves 0.

**Test.** `SilentProgramIsStalledWhileCoresAreIdle`, `StalledProgramStaysStalledWhenAnEarlierDeadlineFillsThePool` and
`TimeBehindAnEndedProgramOrWithoutSitesIsNoStall` in tests/unit/operations/monitor_test.cpp.
