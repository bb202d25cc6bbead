# Fault points in 100,000 seeds

`simulate_faults --first-seed 62000000 --seed-count 100000`, at commit d898b4d. Seed 62082843 failed the `progress` check; see
[voter-witness.md](voter-witness.md).

| Fault point | Times reached | Seeds | Faults aimed at it |
|---|---:|---:|---:|
| `anchor.placed` | 903 | 413 | 10 |
| `attempt.ended` | 1,541,072 | 95,596 | 3,973 |
| `attempt.probed` | 305,425 | 85,754 | 1,709 |
| `attempt.producer_paused` | 186,380 | 6,560 | 258 |
| `attempt.restarted` | 43,516 | 19,810 | 772 |
| `attempt.started` | 434,016 | 97,176 | 5,718 |
| `attempt.throttled` | 8,705,618 | 9,474 | 865 |
| `body.chunk_received` | 494,138 | 17,775 | 746 |
| `body.probed` | 255,304 | 8,343 | 647 |
| `body.received` | 2,612,665 | 93,882 | 5,962 |
| `body.request_withdrawn` | 2,530 | 212 | 6 |
| `body.retried` | 331,102 | 31,682 | 1,804 |
| `body.source_abandoned` | 6,015 | 2,343 | 100 |
| `burst.started` | 327,444 | 66,931 | 2,868 |
| `checkpoint.delayed` | 597 | 475 | 13 |
| `collection.placed` | 10,197 | 4,365 | 153 |
| `copy.evicted` | 314,444 | 13,547 | 669 |
| `copy.pushed` | 270,648 | 22,766 | 625 |
| `deltas.merged_early` | 12,373 | 6,184 | 106 |
| `directory.bypassed` | 205,881 | 17,165 | 306 |
| `directory.consulted` | 13,652,374 | 96,840 | 9,037 |
| `directory.forwarded` | 3,792,176 | 69,113 | 3,650 |
| `directory.parked` | 157,103 | 22,251 | 487 |
| `directory.registered` | 1,439,455 | 50,784 | 1,852 |
| `element.prefetched` | 42,084 | 11,652 | 474 |
| `element.reclaimed` | 361,100 | 12,777 | 655 |
| `element.restored` | 243,742 | 11,961 | 460 |
| `element.returned` | 103,851 | 8,862 | 328 |
| `frame.committed` | 25,208,925 | 94,622 | 9,168 |
| `free.sent` | 1,121,745 | 19,386 | 961 |
| `fusion.committed` | 914,636 | 15,843 | 1,034 |
| `fusion.failed` | 34,044 | 6,334 | 168 |
| `item.freed` | 6,669,067 | 37,092 | 2,762 |
| `lineage.checkpoint_finished` | 231,452 | 22,507 | 839 |
| `lineage.checkpoint_started` | 82,870 | 10,785 | 308 |
| `lineage.receipts_awaited` | 13,221 | 1,235 | 71 |
| `lineage.replay_abandoned` | 11 | 9 | 1 |
| `lineage.replay_finished` | 4,560 | 3,116 | 95 |
| `lineage.stub_created` | 1,202,715 | 21,583 | 916 |
| `lineage.stub_outlived_attempt` | 2,470 | 300 | 13 |
| `lineage.task_logged` | 1,917,995 | 25,655 | 1,428 |
| `lineage.task_replayed` | 28,719 | 3,229 | 156 |
| `membership.admitted` | 1,198,275 | 99,832 | 3,961 |
| `membership.closure_rejected` | 59,969 | 4,959 | 114 |
| `membership.departure_finishing` | 258,981 | 36,545 | 1,549 |
| `membership.elected` | 318,880 | 99,865 | 3,287 |
| `membership.leadership_transferred` | 73,757 | 28,982 | 982 |
| `membership.learner_awaited` | 1,401,796 | 99,739 | 3,035 |
| `membership.leave_begun` | 301,791 | 38,828 | 2,978 |
| `membership.relay_chosen` | 2,120,962 | 72,647 | 4,384 |
| `membership.relay_postponed` | 774,859 | 15,919 | 1,468 |
| `membership.requests_forwarded` | 16,594,869 | 99,935 | 11,463 |
| `membership.snapshot_installed` | 1,131,302 | 99,942 | 4,122 |
| `membership.sole_voter_round_repeated` | 3,624 | 2,699 | 89 |
| `membership.state_synced` | 38,604,721 | 99,869 | 11,866 |
| `membership.view_proposed` | 8,326,594 | 99,846 | 8,024 |
| `membership.voters_changed` | 3,994,135 | 99,666 | 4,359 |
| `membership.voters_proposed` | 717,753 | 99,683 | 2,931 |
| `migration.abandoned` | 3,152 | 1,483 | 60 |
| `migration.chunk_sent` | 814,078 | 31,855 | 1,721 |
| `migration.evacuation_started` | 1,664 | 782 | 40 |
| `migration.merge_started` | 4,785 | 2,125 | 110 |
| `migration.part_divided` | 3,096 | 929 | 43 |
| `overlay.connecting` | 17,664 | 5,863 | 114 |
| `overlay.forwarded` | 3,959,200 | 29,842 | 2,456 |
| `overlay.repeated` | 766,494 | 28,870 | 1,754 |
| `overlay.sent` | 3,487,296 | 29,969 | 2,673 |
| `overlay.timed_out` | 42,754 | 9,503 | 497 |
| `ownership.moved_to_root` | 54,433 | 14,887 | 335 |
| `ownership.offloaded` | 7,915 | 1,297 | 50 |
| `ownership.queued` | 4,576,210 | 77,491 | 3,840 |
| `ownership.received` | 4,618,759 | 73,182 | 3,683 |
| `ownership.requested` | 4,540,518 | 77,405 | 3,974 |
| `ownership.returned` | 46,900 | 23,248 | 252 |
| `ownership.sent` | 4,636,702 | 73,347 | 4,214 |
| `parts.added` | 6,774,776 | 77,789 | 8,404 |
| `parts.expired` | 25,424 | 17,653 | 63 |
| `parts.linked` | 2,226,821 | 77,460 | 5,537 |
| `parts.restored` | 110,685 | 29,348 | 1,075 |
| `permission.declined` | 34,906 | 16,186 | 227 |
| `permission.granted` | 7,532,724 | 96,594 | 6,455 |
| `permission.queued` | 7,946,746 | 96,594 | 6,699 |
| `permission.received` | 7,421,261 | 95,857 | 5,859 |
| `permission.redirected` | 322,588 | 31,730 | 684 |
| `permission.relayed` | 771,268 | 35,730 | 794 |
| `permission.released` | 5,270,106 | 80,119 | 2,675 |
| `permission.released_early` | 291,762 | 27,688 | 353 |
| `permission.requested` | 7,713,737 | 96,840 | 7,276 |
| `program.published` | 395,522 | 95,984 | 3,373 |
| `replication.abandonment_proposed` | 591,091 | 48,235 | 2,041 |
| `replication.batch_applied` | 133,452,838 | 99,543 | 9,888 |
| `replication.batch_cut` | 125,232,377 | 99,554 | 10,911 |
| `replication.batch_part_received` | 97,043 | 25,807 | 134 |
| `replication.batch_saved` | 123,307,122 | 99,532 | 7,892 |
| `replication.bodies_sent` | 4,546,924 | 79,740 | 1,448 |
| `replication.candidate_proposed` | 16,345,527 | 99,609 | 4,069 |
| `replication.candidate_required` | 16,393,425 | 99,609 | 4,101 |
| `replication.changes_staged` | 1,537,820 | 37,106 | 334 |
| `replication.closed_copy_proposed` | 1,777,475 | 23,159 | 754 |
| `replication.closing` | 199,587 | 29,691 | 924 |
| `replication.completion_proposed` | 14,824 | 7,025 | 25 |
| `replication.copy_discarded` | 10,439,811 | 94,765 | 3,115 |
| `replication.delivery_paused` | 20,002 | 2,176 | 15 |
| `replication.entries_resent` | 1,890,047 | 74,869 | 1,266 |
| `replication.epoch_proposed` | 552,910 | 46,966 | 745 |
| `replication.failover_proposed` | 1,631,278 | 65,785 | 3,321 |
| `replication.incomplete_candidate_proposed` | 15,573 | 7,199 | 41 |
| `replication.log_opened` | 25,210,738 | 99,634 | 7,014 |
| `replication.message_deferred` | 4,966,388 | 88,607 | 3,878 |
| `replication.messages_restored` | 9,226 | 2,704 | 14 |
| `replication.newer_disk_proposed` | 2,137,015 | 47,617 | 2,379 |
| `replication.packet_delivered` | 94,992,697 | 97,284 | 3,857 |
| `replication.packet_released` | 98,534,385 | 97,379 | 4,088 |
| `replication.packet_staging_started` | 1,458,086 | 31,768 | 284 |
| `replication.records_prefetched` | 26,903 | 9,669 | 60 |
| `replication.sending_paused` | 4,235 | 749 | 8 |
| `replication.size_reported` | 3,066,772 | 48,979 | 1,861 |
| `replication.snapshot_installed` | 14,159,756 | 99,620 | 4,557 |
| `replication.snapshot_part_received` | 4,538,493 | 85,792 | 2,018 |
| `replication.snapshot_part_sent` | 14,295,031 | 99,630 | 5,176 |
| `replication.snapshot_postponed` | 99,131 | 2,472 | 76 |
| `replication.standby_refresh_started` | 92,030 | 18,210 | 113 |
| `replication.standby_refreshed` | 83,336 | 16,862 | 85 |
| `replication.state_machine_restored` | 16,666,020 | 99,811 | 6,552 |
| `replication.swap_delayed` | 59,850 | 3,610 | 32 |
| `replication.swap_proposed` | 7,169,021 | 99,330 | 3,026 |
| `replication.swap_started` | 7,477,828 | 99,348 | 4,310 |
| `replication.values_fetched` | 91 | 77 | 0 |
| `replication.values_requested` | 215 | 149 | 1 |
| `request.applied` | 24,217,091 | 99,471 | 14,205 |
| `revocation.answered` | 5,301,897 | 80,049 | 3,862 |
| `revocation.received` | 4,054,382 | 76,013 | 3,559 |
| `revocation.relayed` | 341,112 | 27,465 | 718 |
| `revocation.sent` | 4,439,839 | 76,290 | 3,964 |
| `revocation.timed_out` | 8,882 | 5,169 | 138 |
| `site.call_accepted` | 24,486,468 | 99,639 | 14,288 |
| `site.call_answered` | 22,871,253 | 98,587 | 10,761 |
| `site.leave_begun` | 301,791 | 38,828 | 3,505 |
| `site.replicas_closed` | 198,631 | 29,616 | 2,027 |
| `site.replicas_closing` | 199,815 | 29,721 | 2,097 |
| `steal.announced` | 2,007,739 | 81,456 | 3,231 |
| `steal.announced_early` | 1,699,743 | 50,596 | 1,334 |
| `steal.evacuated` | 10,577 | 2,836 | 90 |
| `steal.leaves_balanced` | 288,714 | 24,849 | 467 |
| `steal.lifeline_registered` | 13,896,547 | 98,931 | 10,029 |
| `steal.received` | 6,837,087 | 89,977 | 4,641 |
| `steal.requested` | 57,053,930 | 98,973 | 14,136 |
| `steal.sent` | 6,868,945 | 90,198 | 5,004 |
| `token.delayed` | 195,326 | 10,548 | 497 |
| `update.converted` | 15,906 | 500 | 28 |
