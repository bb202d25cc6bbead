# Changes to existing tests since caf1e16

An independent review of caf1e16..4cd3fa5, by reading. No test was run. Files that only gain tests, cases or build dependencies are not listed.

Three notes were added after the review. The kernel's change was undone, so the two rows of the flood wave no longer apply, and W8 is weakened as before.
The author of `FinishedRun` replaced its time limit after it had failed with 694 s against 692: the second run alone varies from 603 to 651 s, which that
limit took for lost progress. The fault harness now powers a former clone's machine when all faults end (39a68ef, seed 62082843); that change has had no review.

## The fault simulation

| Check | Change | Verdict |
|---|---|---|
| `client_reply`, `stable_result` | Accept `kLost` for an unverified output if the faulty site ran a task of the program and is quarantined. That can be any program of a seed with a faulty site | **Weaker, by design.** It is the documented refusal, judged from the harness's own record of tasks. The status must stay equal, and an output that is refused and later served fails |
| The same | Also accept it if a task of the program was miscomputed, with no quarantine. Added after seed 779 failed | **Weaker, accepted.** A late verdict is documented, and the rule applies only to the one program that had a wrong result. See the gaps below |
| history_recorder | A watched program stays unauditable after its end | As strict. The recorder makes those tasks impure, so an audit would report the harness. The history is unchanged |
| `no_leak`: `hj`, `\xffv` | Exempt | As strict for earlier records. `hj` is erased with its event in the bounded log `hf`, and `\xffv` is one record for each shard. The check would not see a leaked `hj` |
| `no_leak`: `ht` | Exempt | **Broader than needed.** It is a record of one program, and may remain only while that program's end event does. The code erases it so, but the check accepts any. `hu` has the same lifetime, and is not exempt |
| `no_leak`: a damaged named item | Counts as a leak | Restored (W7) |
| `no_lost_frames` | A timeout permits a loss only half of its length after the shard's first suspicion | Stricter (W3). That time is never reset, so too short a wait in a later suspicion passes |
| `select_worker_fault` | Seven failures heal a frame only if they were on several sites | Stricter (W4) |
| Executor decorators | Forward `take_back_task` | Stricter |
| Seeds from 12,000,000,000 | New. Accept any result if any view after the first faulty task had no other working site (9 of 160 seeds, by their author's count), and always accept the error "no third site" | No earlier seed changes its random draws. **Both exemptions are broader than needed**: one brief view excuses a wrong output, and nothing checks that a third site was absent |
| Seeds from 20,000,000,000 and 21,000,000,000 | New, with no exemption | Restore account transfers with bulk work, and add recalls (W15) |
| `BlockedWrite`, `OverlappingRepair` | Further cases with the default loss bound. Only the new `OverlappingRepair` case may roll back | Stricter (W9) |
| `ForcedRecovery.NewClientPrefers...` | Runs with paused and with running excluded voters. The stale read is an expected failure | Restored, except that the operator's client cannot reach the running voters |

Gaps in the rule for refused outputs:

- It permits a refusal, but never demands one. Only directed tests, such as `Audit.OnlyUnverifiedOutputsOfAQuarantinedSiteAreRefused`, do.
- It ignores the message, so it also accepts the `kLost` of a checksum mismatch or of a recovery.
- If the first read is refused, `program_result` is skipped, including the task count.

## Other tests

| Test | Change | Verdict |
|---|---|---|
| `MemberStall.ALeaveCostsOneTransfer...` | The expected failure takes the worst of nine seeds. Their median must be under 2 transfers | Stricter than at caf1e16, which had no bound. **Weaker** than the original 1.25 |
| `BrieflyRunTaskResumesElsewhere...` | One run with no replay limit, instead of 20 tries | No retry, but **weaker** for the default limit of 2 ms, which it no longer uses |
| `FloodWaveOverAPlane...` | 30 m in all cases | Restored. The kernel's weight was chosen with these cases, so they are no independent evidence |
| `test_slow_wave_over_a_rough_plane...` | Deleted. N17's expected failure is now supercritical flow | The unit test has the case. No test runs it through `neap-flood` now |
| `test_first_site_with_workers...` | Moved, and no expected failure. The good site is new instead of returning | Stricter, in a slightly different scenario |
| `test_detached_forecasts_are_collected...` | A repeated `collect --remove` exits 0 | As strict for the new behavior. The error is checked after `remove` |
| `Lineage.LeaverSendsATileToItsNewOwnerOnly` | Under 1.8 at all eight instants with audits, and at one without | Restored |
| `Shapes.AFewChains...`, `Stencil.StartsWithNoCentralSite`, the producer tests of `Limits` | Default audits | Restored: equal to 7f9a980 |
| `SlowSite.CostsUnderATenthOfASinglePhase...`, `HotItems.UpdatesAndCommutativeWritesFill...` | No expected failures | Restored, with the same limits |
| `test_output_of_a_quarantined_site...`, `test_stream_words_carry_no_state`, `test_history_lists_a_failure_after_the_date...`, `VerifiedRunLeavesAThrottledSite` | Ordinary tests now, some under other names | Stricter |
| disk_format_test | Both skipped samples are back, and use the product's decoder | Restored. That decoder skips the body of a listing reply |
| The format tests, test_upgrade | Include release 0.5.0 | Stricter |
| `WorkerInheritsNothing...`, hidden_inputs.cpp | The environment is exactly `TZ=UTC0` | As strict |
| `ColdBuffersSpillFirst...` | Runs under TSan | Restored |
| `RecalledTask`, library_state.cpp, shard_failover.pml | More assertions; one more kind of old disk | Stricter |
| `test_readmission_of_an_absent_site...`, the fixtures of test_wrong_date | Code moved | As strict |
| `test_split_between_two_multiples...` | Lost its mark, and has it again since the fix was undone | Unchanged |
| `FinishedRun.OutlivesTheCatalogShard...`, added after caf1e16 | e97eba8 bounds the lost run time instead of the time until the result | Checks the loss bound directly, but is **weaker** for the end: an hour, instead of the run time plus 90 s. Its commit message does not mention it |

## Rows that earlier reviews left open

| Test | Verdict |
|---|---|
| The three tests without audits (0.4.0) | Were weaker; restored, as above |
| `BusyNoticeTest.IsNotSentForABlockedLoop` (0.4.0) | Slightly weaker, accepted. The assertion and its period are the same, but it omits the first four intervals of the block |
| The three expected failures (0.5.0) | Were weaker. `SlowSite` and `HotItems` are restored, and `MemberStall` is not |
| `InjectedDefect.trusted_old_disk`, `forgotten_outcome` | **Weaker.** The same checks must find the defects, but from chosen seeds. They no longer show that a search from seed 0 does |
| `Explanation.NamesOnlyTheDeadSites...` | As strict. Only the setup is repeated, with at most four seeds, before any fault |
| `test_verify_excludes_no_verify` | As strict: 2 is the documented exit code |
| stored_records.cpp (`hr`), monitor_test | As strict: one record for each shard; the same assertion on a named program |

## The weak tests W1 to W18

| Id | Subject | State |
|---|---|---|
| W1 | `DamagedTaskValue` damages a further value after an audit's | Reviewed: as strict. It only adds damage, and still demands a repair with no restart |
| W2 | The chaos checker ignored `audited_ring` | Restored in 0.4.0 |
| W3 | `no_lost_frames` | Partly restored, as above. Still off after any crash, or a clock rate over 2 |
| W4 | Broken workers heal | Partly restored. They heal if no other site has workers, or after seven failures on several sites |
| W5 | `loss_bound` after a wrong result, for bounds under 6 s and over 1,500 steps | Unchanged |
| W6 | Seeds with no demand of progress; undecided verified programs; chaos disk faults | Unchanged. The erased cluster has an expected failure. The new falsification seeds extend "no third site" to unverified programs |
| W7 | Exemptions of `no_leak`, `one_owner` and the race oracle | The damaged named item is restored. The others remain |
| W8 | The wave front | Restored |
| W9 | A loss bound of an hour; the spill failure; absent seeds | The default bound has cases now. The other two are unchanged |
| W10 | Four relaxed limits of speed and traffic | Unchanged: 0.4, 150, 350 and 1/6 |
| W11 | Retried tests | `BrieflyRunTask...` runs once. The other two still repeat until they reach a fault point, but assert on each run |
| W12 | Disabled tests | Both `ForecastCrash` tests run. Five stay disabled, of which `Drain.TwoHundredOf420Sites...` [fails](bugs/drain-to-few-servers-is-late.md) |
| W13 | Skipped tests | `ColdBuffersSpillFirst...` is restored. The skips for terrain and mount namespaces remain. Sanitizers still omit `fuzz_test`, and TSan the worker |
| W14 | Five fixes with no test | All have one. Their authors report a failure without the fix for two: racing range writes and `SIGCHLD` |
| W15 | Recalls; old failed seeds; 100,000 seeds | Recalls have seeds. The rest is unchanged |
| W16 | Chaos on one host; no real power cut or suspend | Open. `run_drain.py` adds a large drain |
| W17 | Benchmark reports without references | Unchanged: all 11 say `"correct": false` |
| W18 | Model coverage | The mutation `ignored_position_epoch` is new. The three larger bounds were not run |
