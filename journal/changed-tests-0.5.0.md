# Changes to existing tests since a238824

## a238824..005adbc, reviewed by the independent test of those changes

| Test | Verdict |
|---|---|
| disk_format_test | Weaker: it skips the samples `WriteHistoryEntry.8` and `.9` of all releases. Their author says that no such record is stored |
| test_history, the work of a forecast | Weaker: it uses `--no-verify`. `test_progress_counts_both_runs` partly compensates |
| run_large_chaos | Allows every verified program two attempts, but now checks their rollback losses |
| loan_test | Waits for the lender's view only, as a precondition |
| fault_kinds (W4), test_site_commands, test_purity, test_upgrade, test_audit | Stricter |

## 005adbc..dbe9a85, reviewed by the independent test of those changes

| Test | Change | As strict as before? |
|---|---|---|
| lineage_test `LeaverSendsATileToItsNewOwnerOnly` | Ratio < 1.8 at one fixed instant -> at ANY ONE of 8 instants | **No.** Seven may be unbounded. Bound the median or maximum too |
| overdue_task_test `OfMinutesIsLegalAndSeldomRepeated` | 50 min -> 55 min | **No.** Accepts one more task length (the last audit) |
| faults/scenario.cpp | Account transfers: 20% of ordinary and bulk seeds without a faulty site -> only 500 new seeds | **Partly.** Similar count, but never with bulk-work limits now |
| restore_test `NewClientPrefersTheRecoveredSites...` | Sites 0, 1 paused during the recovery; client has seeds {0,1,2}; asserts "old" through {0,1} | **Changed scenario.** Recovery beside running excluded voters is not covered here; the stale read (N7) is asserted as expected |
| accumulation_test `ShortDurableRounds...` | `skip_third_copy_wait()` | Same assertions, but with a submission that no real client makes |
| checkpoint_fixture `expect_undisturbed_result` | 0 file bytes -> at most one manifest's 3 files | Weaker by design (result copy). It does not check that the manifest is the result |
| rollback_test `SendOneCopy...`, test_checkpoints `test_program_resumes...` | `remove` before the check that no file remains | Weaker by design. They no longer show that the END of a program frees its checkpoint (the fixture does, for successes only) |
| transfer_test `ALargeInputUsesTheWholeLink...` | The time limit is on the start, not on `submit_program` returning | **No** for the user: submit latency has no bound now |
| test_command_outcomes `test_interrupt_during_the_upload...` | Waits on the pipe; expects no listing instead of "uploading" | Yes (documented change) |
| test_dashboard token test | Exit 1 -> 2 | Yes |
| test_flood_results `..._submitter_was_killed` | Waits for a changed record | Yes |
| test_flood_warm_start polder | Formats 1, current -> 1, 2, 3 | Stricter |
| handover_test `InputsOfALostShard...` | 1 s wait removed | Yes, or stricter |
| transaction_test `EndOfAnotherProgram...` | 1 -> 50 transfers | Yes |
| rainfall_file_test | One more expected warning | Yes |
| scripted_module.cpp | Raw mmap, no dlsym | Yes |
| test_known_commands (deleted), 7 tests | Moved to test_usage, _operands, _debugging, _schedule as passing tests | Yes. The pause test now also reads the log instead of watching 60 s for a join; the key test exits 1 |
| test_known_flood, 3 tests | Moved to test_flood_split (1 cm -> 1 mm), test_flood_alerts | Stricter. Unaligned splits are a new expected failure, and the documented promise was narrowed |
| test_known_programs, 2; test_known_recovery, 2 | Now passing tests; the 12 s wait is gone | Stricter |
| golden/disk-5.txt, wire-5.txt | Edited in place | Fine only if format 5 is unreleased |

## Not reviewed

| Test | Change |
|---|---|
| `MemberStall.ALeaveCostsOneTransfer...`, one case of `SlowSite.CostsUnderATenth...`, `HotItems.UpdatesAndCommutativeWritesFill...` | Expected failures now, with the same seeds and limits |
| `InjectedDefect.trusted_old_disk`, `forgotten_outcome` | Search from seeds 1300 and 1600, since the search from 0 took over six minutes |
| `Explanation.NamesOnlyTheDeadSites...` | Repeats its setup if the placement lacks the shard that it needs |
| `test_verify_excludes_no_verify` | Expects exit code 2 |
| faults/stored_records.cpp, monitor_test | Allow the recovery marker; select a program by name |

`PartialPartition.StallsAStencilForUnderOneSecond` lost 2.2 s at dbe9a85, and passed after unrelated changes. Its cause is unknown.

## Restored after 0.5.0

| Test | Now |
|---|---|
| `LeaverSendsATile...` | Its limit holds at all eight instants, with audits ([fix](bugs/leaver-flushes-departing-tiles.md)) |
| `OfMinutesIsLegal...` | Unchanged. `ChainOfLongTasks` requires 50 minutes for the output without audits, and for the last commit with them |
| transfer_test | A durable submission has the old bound. An ordinary one has three transfers, since its third copy also goes to the backup |
| `MemberStall` | Still an expected failure, over nine seeds; [0.4.0 misses the limit as often](bugs/leave-to-one-site-stalls-longer.md) |
