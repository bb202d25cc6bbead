# verified-forecasts-share-one-half

**Found by** an independent test of the status at caf1e16.

**Symptom.** Of two forecasts on four sites, the one with the later deadline got no core and was `stalled`, while two sites were idle.

**Cause.** A random bit of the program's id selected its half. The outlook was `queued` only in a full pool.

**Fix.** The client counts the runs in each half, and sets that bit for the half with fewer. No catalog shard could, since each knows only
its own programs. A verified program is `queued` if earlier deadlines occupy as many cores as a half has.

**Limit.** Programs of different lengths can still meet in one half later. Only running a program's two runs at once would avoid that.

**Cost.** One listing of the programs for each verified submission, which waits at most 0.5 s for an unavailable shard.

**Tests.** `VerifiedRun.StartsInTheHalfWithFewerRuns`, `ProgramOutlookTest.VerifiedProgramIsQueuedIfAnEarlierOneFillsItsHalf` and
`test_verified_programs_start_in_different_halves`. The tester's check submits until both ids select one half, which now never happens.
