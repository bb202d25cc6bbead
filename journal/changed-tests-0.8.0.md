# Changes to existing tests since 47c9845

This continues [the last review](changed-tests-0.7.0.md). Each verdict is model-reviewed: a model that did not write the change read its diff, and ran nothing.


## Weaker

| Test | Change | Reason and verdict |
|---|---|---|
| Fault scenarios that demand progress | No disk is destroyed for 1 s after a bit flip | It followed [a failing seed](bugs/corruption-and-disk-loss-in-one-scenario.md), which had two faults on one shard. Accepted, but it also separates faults on unrelated shards, which could be restored |
| `VerifiedProgram`: a run whose only site is slow or throttled, or whose sites all leave | Three runs instead of two. The test of the leave has one chain, so that the other run has unused sites | Both runs now proceed at once. The review found that a leave could restart a run, against P4; the product was changed, so that it cannot |
| `SlowSite.CostsAVerifiedProgramUnderATenth...` | The program is four times as long. The old one is `KnownBug.SlowSiteCostsAShortVerifiedProgramUnderATenth`, at 1.21 | Its baseline halved, and finding the slow site still takes 11 s. The limit was first raised to 1.25, and restored to 1.1 after the review |
| `test_upgrade.py` | Unfinished programs without `--durable` restart instead of resuming | That is the new rule for upgrades. After the review, it checks each program's attempt number |
| Seven tests of `test_flood_river_course.py`, and `InflowDoesNotLeaveThroughTheUpstreamEdge` | They accept a refusal, and then require the same discharge with the line that the error gave | The tool now refuses an unclear river. No tolerance was widened. After the review, each names the cases that are refused, such as 19 of 20 undulating beds |
| The range of a verified program in `monitor_test.cpp` | One case instead of two | The old cases were about successive runs. The expected time follows the model under test |
| `ConfinesTheLoadingOfAModule`, `needs_library` | It expects the inspection's message | The message is stricter, but the case no longer reaches the loader. `initializer_opens_file` still does |
| `InjectedDefect.forgotten_outcome` | The directed `PendingOutcome` catches the defect, instead of a search through seeds that took up to 830 s | It is as strict for the product: it crashes the coordinator at each 20 ms step, and also runs without the defect. But it no longer shows that the `progress` check of the random scenarios finds this defect |
| `no_leak` | It allows the usage records `hi` and `hh`, and `hw` beside its program's end event | `hw` is as strict as `ht`. The other two have no bound here, but in `UsageHistoryTest.KeepsABoundedNumberOfRecords` |

## As strict or stricter

| Test | Change |
|---|---|
| All expected failures | Each has `KnownBug` in its name. A failed setup of `test_small_items_stay_below_the_cap` no longer counts as its expected failure |
| Two expected failures that were pinned to seeds | `UnsavedRelocation` and `LateVerdict` are directed, and pass |
| `OverloadedVotersKnownBug` | It tries seeds 1 to 4 until one shows the bug, since seed 1 stopped doing so. A fix must pass all four |
| `ShardPlacement.RandomChurn...` | It also runs with sites that have workers |
| Tests of verification and audits | They count runs instead of attempts. `RunsEachTaskOnceInEachOfTwoDisjointSets` also checks the overlap in time. `FinishedRun` became two tests with the same loss bound. `WaitsOnASingleSite...` expects no end, instead of no task. `LeavesAThrottledSite` keeps its 280 s of slack |
| `WrongResult` | It detects a restart by a fault point, not by the task count. After the review, it excludes a restart that a comparison has caused |
| `FinishesOnTheLastSiteIfVerificationIsOptional` | Both runs now end on the last site, so it expects two in either case |
| `test_resume_ends_a_leave_that_waits_for_a_stalled_disk` | It waits for the line that names the stalled disk, since that site may now fail over |
| Four `late` cases of `monitor_test.cpp` | Their inputs are later, since `late` now has a narrower meaning. New cases cover the band that became `at risk` |
| `CoreHistoryTest` | `PoolUsageTest` replaces it, and also checks that the work is conserved |
| `test_history.py`, `test_flood_alerts.py` | Two headers have a further sentence, and one is awaited. Two failed collects of one name are two events and one row |
| Four expected failures of `test_known_flood.py` | They are ordinary tests. The short side channel is now refused, and both suggested lines are tested |
| `test_position_of_inflows_...`, `test_short_arm_with_a_slight_fall_...` | They require a discharge where a refusal was enough |
| Flood fixtures with `river_outlets` or `terrain_nodata` | Their assertions are unchanged. Less water may cross an open edge in the tests of tiling and splitting; that was not checked |
| `test_archive.py` | The client library has a test of its own, for its new contract: libstdc++ and libgcc_s must be external, and bundled names hashed |
| `external_test.cmake` | Two more cases of forbidden instructions |

## Deleted with their features

| Feature | Tests |
|---|---|
| `--compress`, `--balance-pairwise` | `CompressedAndIncompressibleMessagesArriveUnchanged`, the pairwise half of `Shapes`, and two cases of `test_shapes.py`. The malformed frames of `test_invalid_input.py` are now packed ones |
| Old lineage and wire protocols | `LoggedTaskOfVersion1HasWholeItems`, and the golden files of wire versions 1 to 7. Each stored type of those is in the disk format's file |
| Successive verification runs | The tests of the choice of a half, and `VerifiedProgramIsQueuedIfAnEarlierOneFillsItsHalf`. `site_partition_test.cpp` replaces the former |

## Reviewed last

The diffs of the flush policy's test, the leak check, the checkpoint fixture and the fault simulation were read, and are as strict. Two caveats: `find_flush_interval_s` now returns 60 where it
never returned, and the input `table` has two contents instead of one for each seed, so a mix-up between two programs' inputs is caught only half as often. The
second and third rows were not reviewed.

| Test | Change |
|---|---|
| `flush_policy_test.cpp` | Two cases have twice their crash rates, since a byte now costs twice as much. They test the same intervals with the same tolerances |
| `APackedBodyIsAnOrdinaryValueOfAnotherInput` | Replaced: the tag is now a constant, and the client refuses values that have it |
| `test_failed_put_changes_nothing` | A directory is now valid, so it uses one with a dangling link |
| `no_leak`, and the fixture of the checkpoint tests | Files under `bodies/` are not checkpoint files. The leak check bounds them by their quota |
| The fault simulation's inputs and faults | The input `table` has one of two contents for each size, and two in three are pinned bodies. A power loss and record corruption also damage cache files |
