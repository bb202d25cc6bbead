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

## Changed with active backups, result blocks and the transfer scheduler

A reviewer who wrote none of these changes read the removed and altered lines of the tests and of the promises from 8e58cc94 to 1424de81, with the authors' reasons, and ran nothing, so all measurements are the authors'.

| Test | Change | Verdict |
|---|---|---|
| `LossBound.HoldsAfterAPowerCut` | It no longer waits for a rollback that has ended during the 8 s power cut. The limit of 5 s and the workload are unchanged. | The time limit is as strict. Two checks are slightly weaker in the new branch: the task count is read up to 8 s after the rollback, so recomputed tasks count as retained ones, and a rollback before the power cut would also skip the wait. |
| `LargeReplyTest.ConcurrentRepliesShareOneLimitOfTheSendQueue` | The longest queue must be between 1 and 4 MiB instead of between 4 and 16 MiB, since it now holds 16 ms of data. | The upper bound, which is the tested property, is stricter. The lower bound, which shows that the queue fills, is weaker by a factor of four. |
| `MemberStallKnownBug.ALeaveCostsOneTransferOfTheLeaversTiles` | It tries up to 48 seeds instead of nine until one shows the open bug. The limit and the check of the median are unchanged. | It is stricter, since a fix must pass 48 seeds. |
| `simulate_faults`, no rollback after graceful faults | A program is exempt if the fault point `verification.backups_abandoned` was reached, and it had several runs or is unverified. The exemption was widened to unverified programs after seed 40000000068 failed. | It is as strict in the old seed ranges, which cannot reach that fault point. It is weaker in the new ranges 40 and 41, where the check was changed instead of the system. The count covers the whole simulation, so one program's fallback can excuse another's rollback, and neither the reason nor the number of rollbacks is checked. |
| `simulate_faults`, other changes | The workload fetches result blocks, and a nonzero balance fails a seed. Random parameters leave active backups off outside range 41. The old ranges keep their probability of a faulty site. | It is as strict. |
| `InjectedDefect.forgotten_outcome` | A filter selects its one test, since the executable now has others. | It is as strict. |
| `DurableWrongResult`, `DurableRestart` | The site falsifies its 50th task that has no slots, since a join has no value to falsify. The assertions are unchanged. | They are as strict. |
| `OverloadedVoters` | The expected failure became a test that must pass all four seeds, with the same workload. | It is stricter. |
| `LossBound.HoldsWhileLargeShardsAreRepairedOnVerySlowLinks` | The expected failure became an ordinary test, with the same workload and limit. | It is stricter. |
| `SendLimiterTest` | Both tests moved to `TransferBudgetTest`, with the same assertions. | They are as strict. |
| `DataSetInterleaving`, `ShardPlacement`, `test_upgrade.py` | They gain an event, an option and a version. The old cases are unchanged. | They are stricter. |
| `random_rivers.judge_river` | After a second refusal ("river_outlets omits"), it runs a third time with `closed_edges` set to every edge that is no true outlet. | It is weaker. "Refused, resolved" meant that the line of the first error suffices. It now also covers a second error, and in that run the walls satisfy the check that no water leaves by a wrong edge. No case asserts which of the two paths it takes. |
| `test_exec.py`, two tests of irreproducible runs | They expect a message that names the run and its file. | They are stricter about the cause. The first no longer checks that the error suggests `--local --check`. |
| `active_backup.pml` | A replay confirms nothing, a follower may confirm its own inherited task, and a former primary may lose its outputs. A confirmation is dropped at a promotion, and is accepted only after the replay. | The assertions are as strict, and there are two more mutations. The model no longer delivers a confirmation to a later primary, so the code must guarantee that. The mutation `stale_confirmation` covers the need for it. |
| `OutputBlockTest.ChecksumIsTheSameWhetherTheWorkerOrTheSiteComputesIt` | It compares the chunk checksums instead of one combined value. | It is as strict. |
| Simulated nights | The modelled executor no longer replaces checksums by sizes. Verified batches get tall tiles, as in `neap-flood`. | The limits are as strict, and the workload follows the product. |
| Format tests | The released versions rise by one. The samples of `LoggedTask` and `AuditMessage` are removed, and `RepetitionEnvelope` replaces `RetryEnvelope`. `ShardConfirmation` is exempt from the stored types, and has a wire sample. | They are as strict. |
| `conftest.py` | The handler of SIGINT is set in pytest's main process instead of a fixture. | The tests are as strict. |
| `DistantSiteCost` (new) | The stencil has 2,400 steps instead of 600, and seeds 1 and 2 instead of 1 to 3. Before the first commit, the round trip fell from 60 to 30 ms, and the required gain from 25% to 10%. | It is weaker than its first version in all four respects. With 600 steps, two of six cases lost 6% and 9% against the limit of 5%. The author's reasons do not mention the removed seed. The measured gain of 48% would meet the old limit. |
| `DrainBytesTest` (new) | Four consecutive leaves among 20 sites missed their limit by 0.4%. Now all three sites leave at once for three new ones, and may send 1.5 times the state, where 1 is expected and 3 means no reuse. | It separates the feature from its absence as strictly. Its coverage is weaker: it no longer bounds the bytes of a partial drain, in which a new replica may have a third copy already. |
| `ResultBlock.IsRecomputedIfAllItsCopiesAreLostDuringTheRun` (new) | It deleted the blocks after a committed checkpoint and then cut all power. It now deletes all files after 3 s and restarts the sites one at a time, with 160 steps instead of 120. | The assertions are the same, but its coverage is weaker: it no longer rolls back to a checkpoint whose blocks are lost. Neither the commit message nor the author's list of changed tests gives a reason. |
| `ActiveBackup.BackupWithoutWorkersRepeatsOnOtherSites` (new) | Placement now avoids its configuration. One test with broken workers and one with a drain to sites without workers replace it. | They are as strict. |
| `promises.md` | The exception to P4 now covers only unannounced drains, and no longer overloaded voters. | It is stricter. However, P4 still says "No run starts again", which does not hold with active backups, and it names no such exception. |
| `checkpoints.md`, limits | A repair breaks the loss bound on links under 8 Mbit/s instead of 40. A new limit says that no checkpoint may finish while sites leave one after another. | The first is stricter. The second makes the loss bound weaker, and has no test. Checkpoints became 117 to 141 s old against 60 s in four of five runs, and in one of three before these changes. |
| `checkpoints.md`, other changes | Programs can be suspended after a drain. The statement that a site requests at most 4 MiB of blocks is removed, and that limit now applies to each transfer class. | Both are weaker. A suspended program makes no progress, and its lost checkpoint copies are not replaced, which this page does not say. |

After this review, `judge_river` closes only the edge that the second error names. The 600 rivers were not run again with that rule; the one of them that is known to need the second step still passes.

Two more checks failed in a later full run, and were wrong. A second review found the first as strict, and the second slightly weaker, since an earlier lack of a third site also excuses a later refusal.

| Test | Cause | Change |
|---|---|---|
| `DamagedTaskValue`, a durable item | The damaged value was also in a pending disk write, so the site exited after it began to revert, and its counter was lost. The output was right | It counts the fault point of the reversion |
| `FalsificationSeeds`, 12000000228 | All sites but one left during a late dispute, so no third site could decide it, and the unverified output was refused | The check accepts that refusal, as it accepts such a failure: only if the program had a wrong result and a third site was lacking |

## Changes since disk format 9

A reviewer who wrote none of them read every change to an existing test.

| Test | Change | Verdict |
|---|---|---|
| `cached_checksums.cpp` | It hashed only the ends of real chunks, also in the examples' tests | Weaker. Only `simulate_night` does so now |
| `LongTask.DoesNotBlockTheReplayOfAnotherProgram` | Its coverage counter is a replay that another site returned, and no longer a completed retry | The assertions on the programs are equal |
| `Drain.AStallAfterACrashDoesNotGrowWithTheBytesHeld` | The second crash waits for the repair, for at most 5 s more | Looser in timing, and reviewed apart from the others. With the old timing, three other seeds lost both replicas in the earlier build too |
| `CoreTable.ALoopOfBackfillGivesUpItsLastCore` | Its rule was deleted | Replaced by two tests of the new rule |
| `Contention.FramesWithTwoWritesMoveToTheItem` | It requires 2,000 updates a second, instead of a gain from `--move-frames` | Different: the default now equals that option |
| Fault seeds | Each draws `max_keyed_fusion_time`, and two modules have larger arguments or a further write | Equal assertions. Old seeds may take other schedules |
| Modelled executors | They pause backfill, and fuse no keyed frames | The simulated night does not cover keyed fusion |
| All others | | Equal or stricter |
