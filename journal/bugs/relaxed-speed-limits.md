# Four tests miss their original limits of speed and traffic

**Found by** the reviews of changed tests (W10, and [0.5.0](../changed-tests-0.5.0.md)).

**Symptom.** Each limit was relaxed when the product came to miss it. No result is wrong.

| Test | Original limit | Relaxed limit | At 03b4256 | Cause |
|---|---|---|---|---|
| `OverdueTask.OfMinutesIsLegalAndSeldomRepeated` | 50 min 5 s | 55 min 5 s | Between them | The output [waits for the audit](short-program-publishes-falsified-output.md) of the last task |
| `Examples.AShuffleFetchesFewBucketsTwice` | An efficiency of 0.5 | 0.4 | 0.46 | Not traced |
| `JoinStorm.NewcomersAreBusyWithinOneSecond` | A median of 250 messages | 350 | 266 on 420 sites, 324 on 1,000 | A forwarded message counts at each hop |
| `test_dry_tiles_cost_no_tasks` | 1/8 of the tiles | 1/6 | 1/7 | Planning four rounds ahead widens the margin of active tiles |

**Status.** Open. It is a matter of speed, and no fix was tried.

**Tests.** Each demands the relaxed limit, and has the original one as a strict expected failure.
