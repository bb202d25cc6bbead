# Review of changed existing tests, 7f9a980..46f5c55 (the independent test of the audits; by reading the diff, none was run)

## Weakened, or a fault test's workload changed
| Test | Verdict |
|-|-|
| scale/shapes_test `AFewChainsOfLongTasksSpreadAtOnce` | WEAKENED (no fault test). The speedup of 3.1 is now required only with `audit_fraction` 0. The default setting has no bound: add one. |
| audit/audit_test `RepeatsOnePercent...WithoutSendingTiles` | WEAKENED, bounded (no fault test): up to 16 tiles are subtracted from the bytes sent. Follows from required audits; disclose it. |
| faults/scenario.cpp, program_case, program_workload | WORKLOAD CHANGED: 20% of the existing seeds without a faulty site now run account transfers and 0 to 4 more faults before `heal_cluster`. The selection has its own random source and no check is removed, but these seeds heal from another state than before. A seed range of its own, as bulk work has, would keep them. |
| directed/voter_test `OldDiskWithAClosureFormsNoQuorumWithItsWitness` | SETUP OF A FAULT TEST CHANGED: site 2 is killed and restarted so that the leaver keeps its vote. No assertion changed. Accepted as a replacement. |
| membership_cluster `check_successor`, voter_selection_test | INVARIANT RELAXED from 3 voters to 2, by design. The new assertions confine it to a voter that is neither active nor suspect, with two active ones left. Accepted; disclose it. |
| test_purity `test_slow_constant_initializer_is_not_repeated...` | INVERTED (no fault test), and 3000 -> 300 tasks: initializers must now run in every task. Stricter isolation, but the old speed property is given up; disclose it. `static_from_argument` moves to the accepted cases, which is consistent. |
| tls_network_test `SendQueueIsBounded` | NARROWED to clients. A queue to a site is no longer bounded at this layer; the `send_queue` check of the bulk work seeds replaces it in the simulator only. |

## As strict or stricter
| Test | Verdict |
|-|-|
| run_large_chaos.py | Stricter: the `audited_ring` exemption is gone. |
| machine_faults.py | Comment only. |
| released_cluster.py, test_upgrade.py | As strict: site count from the archive; adds 0.3.0. |
| test_recovery.py | As strict: adds the new confirmation, and checks its refusal. It does not pin when `unverified_shard_count` must be 0. |
| lineage_test | Stricter: same faults, now no rollback. |
| lifecycle_test `TwoSitesThatStayAdmitOthers` | As strict: exact counts, 2 by the new design. |
| recovery_test, disk_format_test, wire_protocol_test, fuzz/disk_target | Stricter. |
| flood/scenario_test | As strict for the new rule (only listed rasters are deleted). |
| raft_random_test | Existing cases keep their seeds and 3 voters. |
| disk_test | As strict: one more record. |
| tls_network_test `PeerMayBeDialedUnderTwoNames` | As strict for aliases; no longer resolves a host name. |
| CMakeLists, named_item_programs, forwarding_network.h, simulated_cluster | Additions only. |

## 46f5c55..ad22a3d
| Test | Verdict |
|-|-|
| test_flood_raster_formats.py | Stricter: more cases, and the old ones remain. |
| test_schedule.py | As strict: the time zone is a parameter with the old default. |
| modules/purity/CMakeLists.txt | Addition only. |

## Not reviewed
The three tests without audits in bugs/short-program-publishes-falsified-output.md. `BusyNoticeTest.IsNotSentForABlockedLoop` failed under load
and with TSan, because the start of its sites used CPU time; it now sets the notice afterwards, and a notice needs 2 ms of CPU time.
