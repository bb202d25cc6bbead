# Changes to existing tests since 4cd3fa5

This continues [the last review](changed-tests-0.6.0.md). Its author wrote none of the reviewed changes, but did write the narrower checks and the restored limits.

## Narrower checks of the fault simulation

No seed's run changes. The last column is a defect that was put into the product, and that the new rule found.

| Check | Now accepts only | Defect |
|---|---|---|
| `no_leak`: `ht`, `hj` | A record whose event is in the same copy of the shard. A damaged event counts as present | An `ht` of no program |
| A refused output | The documented message, with a true reason: the faulty site is quarantined and ran a task of the program, or the program had a wrong result. If every result is wrong, the second reason also needs a lack of auditors | A refusal with the text of a checksum mismatch |
| A wrong result in the seeds from 12,000,000,000 | A program that had a wrong result, if a view since the start of its last task had no other working site: 6 of 521 programs in 1,000 seeds | None tried |
| "No third site", "no two of" | A view since the faulty site's first task with under two other working sites (9 of those 521), or an audit of the program on a broken worker | An arbiter that ignores the third site |
| `loss_bound` | Any loss after a new quarantine, no longer after any wrong result | None tried |

About 6,500 seeds ran with these rules, 2,000 of them from 12,000,000,000. Five failed, and now pass.

| Seeds | Cause |
|---|---|
| 12000001205, 12000001651 | [A bug of the product](bugs/late-verdict-refuses-recomputed-output.md) |
| 1268, 1917 | The first version of the rule for `hj` did not allow for a damaged event |
| 12000001872 | The first version of the rule for "no third site" did not allow for a third site whose workers stay broken. Other changes had shifted this seed before the rule was corrected |

Gaps that remain:

- One brief view with too few sites, or one failed audit, still excuses an undecided program, though never a wrong output.
- No rule demands a refusal, and a refused first read skips `program_result`.

## Tests that had been weakened

| Test | State |
|---|---|
| `BrieflyRunTaskResumesElsewhere...` | **Restored.** The original, with the default limit and its repeated setup, runs beside its replacement. Both passed 100 times on a loaded host |
| `CommutativeWritesRunAtTheOwner` (W10) | **Restored** to 100 moves. It makes 53 |
| `OfMinutesIsLegal...`, and the other three limits of W10 | The product misses the original limits, which are now [strict expected failures](bugs/relaxed-speed-limits.md). The relaxed ones must still hold |
| `MemberStall.ALeaveCostsOneTransfer...` | Unchanged, since it already is a [strict expected failure](bugs/leave-to-one-site-stalls-longer.md) of the original limit. The original seed stalls for 0.97 s |
| `InjectedDefect.trusted_old_disk`, `forgotten_outcome` | **Confirmed** at 03b4256: a search from seed 0 finds them at 737 and 1650, within the same 4,000 seeds. The first again starts at 0. The start seed of the second saves only time |
| W5: bounds under 6 s | Still skipped. Without the skip, 7 of 800 seeds fail, by at most 11 tasks. Only tests can set those bounds of 0.3 and 1.2 s, so they are no promise |
| W5: over 1,500 steps | Still skipped, for CPU time. With 1,500 to 12,000 steps, 200 seeds passed, with 24 rollbacks |
| W5: a program that outlasts 10 minutes | Accepted. Each further minute must commit one worker's tasks, so a hang still fails |
| W6 | Undecided programs are narrower, as above. The rest stays: P1 and P6 promise no progress after further lost disks |
| W16 | **Open**, and no weakened test. One host cannot cut a real disk's power or suspend itself during a test |
| W17 | **Open** for the 11 stored reports, and no weakened test. [Smaller nights](night-correctness.md) had references, as has `test_night_compares_every_output_with_the_cached_reference` |

## 4cd3fa5..03b4256

| Change | Verdict |
|---|---|
| 39a68ef powers a former clone's machine when all faults end | **Weaker, accepted.** Without it, seed 62082843 stalls: the admitted clone is destroyed, the other replicas' sites have restarted, and the original waits for the clone's machine, as its message says. That is a cost in availability of [the fix for clones](bugs/known-n45-cloned-directory.md), within P6's limit that awaited machines must return. The machine brings back no data, and no check changes |
| The expected failure for supercritical flow was deleted with the undone kernel | **A mistake, restored.** The bug is open: the depth is 0.47 m instead of 0.23 m |
| `LeaveWithoutQuorum` lost two cases with the undone fix | **Weaker.** The case with no reachable site was an expected failure of an open bug, and also checked the result. It is restored |
| `FloodWaveOverAPlane...` allows four cells in one case | As at caf1e16. The limit of 30 m is a strict expected failure |
| The tributary test of 32 seeds was deleted, and the pool test is an expected failure | Both came with an undone fix. Each bug has a strict expected failure, but the seeds that would still pass are no longer run |
| run_drain.py lowers the priority of its desktops | **Weaker:** the workload changed after a failure. That failure is [recorded](drain-of-420-sites.md), and has no test |
| `DepartureNotice` left the format tests | As strict. No release wrote it |
| Two new tests, of a short forecast and of `PreemptionFilter` | Stricter |

## After 03b4256

A second reviewer read all changes of tests in 03b4256..1ae6d2f, the narrower checks above among them.

| Change | Verdict |
|---|---|
| `no_lost_frames` lets a timeout lose a shard with one failed and one offline replica | **Weaker, by design:** it is the rule of [a fix](bugs/offline-replica-blocks-rollback.md). The check has since got its own predicate for that case, which is unreviewed |
| Rain with steps of 1, 3, 6 and 6 hours is refused | **Weaker** on accepted input, and stricter on gaps |
| A checkpoint's delay of 8 s before it substitutes a holder now scales with the loss bound, after the new seed 13000000216 failed `loss_bound` | **It changes only the timing of tests**, since only they can shorten the bound |
| `DurableProgramWithAWrongResultFails` is replaced; the narrower checks; three expected failures must now pass | Stricter |
| test_flood_alerts, test_flood_publication, flood unit tests, the third-copy helper, the miscomputing executor | As strict |

`test_position_of_inflows_does_not_overrule_a_weak_slope` would pass if every river were refused, and `DurableRestartSeeds` demands no restart; other tests cover both.
`Drain.AStencilContinuesWhileBothReplicasOfLargeShardsLeave` failed at 8ae92b1, with a leave ratio of 1.29 against 1.25. It is unchanged, and passes after later fixes. The cause was not traced.
The expected failure `test_collect_writes_a_forecast_whose_attempt_item_is_lost` passed once, presumably since no such item was lost. It now repeats its setup until one is; that is unreviewed.

## Tests that had not been seen to fail

Each ran with its fix removed, unless the row says otherwise.

| Test | Result |
|---|---|
| `ProgramsAreListedInPages` | Fails, for the shard's half and for the client's |
| `test_cluster_up_says_why_a_copied_one_site_cluster_waits` | Fails with release 0.5.0 |
| `test_releasing_a_reserved_arena_commits_no_memory` | Fails at the memory cap |
| `LostCatalogShard.IsNamedInTheExplanationOfAnAwait` | Fails |
| `ListingAfterALoss.HasTheItemsThatATaskCreatedDuringTheOutage` | Fails, with both of its fixes removed |
| `RangeOfAVerifiedProgramAllowsForTheCoresOfItsSecondRun` | Fails |
| W14: `TooManyRunsOfFiredKeys...`, `RetriedRemovalOfAnUnfinishedProgram...`, `test_each_new_directory_is_synced_in_its_parent` | Each fails |
| `test_commit_of_a_million_tokens_makes_no_site_suspect` | **Passes** without busy notices. It [belongs to no fix](bugs/large-commit-blocks-site.md) |
