# Fault points in 100,000 seeds

`simulate_faults --first-seed 54000000 --seed-count 100000`, at commit 84f8986. No seed failed.

| Fault point | Times reached | Seeds | Faults aimed at it |
|---|---:|---:|---:|
| `accumulation.batched` | 96,403 | 6,236 | 347 |
| `anchor.placed` | 438 | 274 | 9 |
| `attempt.ended` | 1,495,484 | 95,614 | 4,011 |
| `attempt.probed` | 369,589 | 85,872 | 2,042 |
| `attempt.producer_paused` | 184,035 | 6,529 | 238 |
| `attempt.restarted` | 42,297 | 19,677 | 760 |
| `attempt.started` | 432,867 | 97,327 | 5,903 |
| `attempt.throttled` | 7,221,969 | 9,425 | 887 |
| `body.chunk_received` | 487,082 | 17,893 | 798 |
| `body.probed` | 117,061 | 6,275 | 472 |
| `body.received` | 2,399,920 | 93,951 | 6,095 |
| `body.request_withdrawn` | 2,404 | 98 | 9 |
| `body.retried` | 334,019 | 31,256 | 1,894 |
| `body.source_abandoned` | 4,494 | 1,980 | 75 |
| `burst.started` | 355,115 | 68,425 | 3,131 |
| `checkpoint.delayed` | 589 | 451 | 16 |
| `collection.placed` | 14,998 | 6,487 | 248 |
| `copy.evicted` | 165,787 | 13,033 | 656 |
| `copy.pushed` | 237,839 | 21,820 | 664 |
| `directory.bypassed` | 144,932 | 14,994 | 307 |
| `directory.consulted` | 11,706,102 | 96,987 | 8,833 |
| `directory.forwarded` | 3,471,241 | 67,655 | 3,597 |
| `directory.parked` | 132,987 | 20,100 | 417 |
| `directory.registered` | 1,312,960 | 48,754 | 1,746 |
| `element.reclaimed` | 397,290 | 12,743 | 770 |
| `element.restored` | 267,978 | 12,114 | 493 |
| `element.returned` | 90,171 | 5,841 | 231 |
| `frame.committed` | 25,615,638 | 94,688 | 9,429 |
| `free.sent` | 894,040 | 18,717 | 1,058 |
| `item.freed` | 6,391,485 | 37,392 | 2,879 |
| `lineage.checkpoint_finished` | 190,661 | 20,737 | 796 |
| `lineage.checkpoint_started` | 54,627 | 9,795 | 266 |
| `lineage.message_held` | 17,692 | 2,105 | 137 |
| `lineage.replay_abandoned` | 30 | 24 | 0 |
| `lineage.replay_finished` | 4,145 | 2,929 | 97 |
| `lineage.task_logged` | 1,870,058 | 24,972 | 1,482 |
| `lineage.task_replayed` | 30,730 | 3,058 | 158 |
| `membership.admitted` | 1,201,233 | 99,841 | 4,053 |
| `membership.closure_rejected` | 40,318 | 4,822 | 104 |
| `membership.departure_finishing` | 257,969 | 36,381 | 1,535 |
| `membership.elected` | 319,560 | 99,883 | 3,322 |
| `membership.leadership_transferred` | 75,557 | 28,869 | 971 |
| `membership.learner_awaited` | 1,257,358 | 99,766 | 3,128 |
| `membership.leave_begun` | 301,173 | 38,661 | 3,093 |
| `membership.relay_chosen` | 2,097,972 | 72,153 | 4,669 |
| `membership.requests_forwarded` | 13,833,948 | 99,955 | 11,196 |
| `membership.snapshot_installed` | 1,144,809 | 99,961 | 4,286 |
| `membership.sole_voter_round_repeated` | 3,635 | 2,690 | 96 |
| `membership.state_synced` | 26,080,099 | 99,889 | 11,264 |
| `membership.view_proposed` | 5,379,367 | 99,860 | 7,520 |
| `membership.voters_changed` | 3,964,789 | 99,671 | 4,589 |
| `membership.voters_proposed` | 714,809 | 99,699 | 3,032 |
| `migration.abandoned` | 2,476 | 1,165 | 47 |
| `migration.chunk_sent` | 625,447 | 31,055 | 1,645 |
| `migration.evacuation_started` | 1,535 | 807 | 40 |
| `ownership.offloaded` | 8,034 | 1,230 | 53 |
| `ownership.queued` | 4,085,316 | 77,044 | 3,916 |
| `ownership.received` | 4,170,568 | 70,913 | 3,741 |
| `ownership.requested` | 4,046,301 | 76,921 | 3,963 |
| `ownership.returned` | 47,397 | 23,488 | 231 |
| `ownership.sent` | 4,187,881 | 71,051 | 4,088 |
| `parts.added` | 6,781,994 | 78,055 | 8,496 |
| `parts.expired` | 25,716 | 17,792 | 73 |
| `parts.linked` | 2,229,197 | 77,688 | 5,715 |
| `parts.restored` | 112,505 | 29,613 | 1,132 |
| `permission.declined` | 33,937 | 15,073 | 222 |
| `permission.granted` | 6,817,822 | 96,739 | 6,611 |
| `permission.queued` | 7,167,085 | 96,739 | 6,837 |
| `permission.received` | 6,707,278 | 95,940 | 5,982 |
| `permission.redirected` | 382,487 | 33,167 | 774 |
| `permission.relayed` | 624,432 | 33,660 | 781 |
| `permission.released` | 4,635,613 | 79,777 | 2,728 |
| `permission.released_early` | 270,069 | 27,069 | 313 |
| `permission.requested` | 6,965,280 | 96,987 | 7,525 |
| `program.published` | 395,357 | 96,065 | 3,519 |
| `replication.abandonment_proposed` | 600,281 | 48,402 | 2,118 |
| `replication.batch_applied` | 131,137,108 | 99,554 | 10,001 |
| `replication.batch_cut` | 122,952,178 | 99,562 | 10,891 |
| `replication.batch_part_received` | 108,686 | 26,444 | 193 |
| `replication.batch_saved` | 121,016,198 | 99,543 | 8,437 |
| `replication.bodies_sent` | 1,475,369 | 71,674 | 1,319 |
| `replication.candidate_proposed` | 16,260,699 | 99,617 | 4,392 |
| `replication.candidate_required` | 16,303,568 | 99,617 | 4,442 |
| `replication.changes_staged` | 53,747 | 9,616 | 47 |
| `replication.closed_copy_proposed` | 1,793,733 | 23,089 | 698 |
| `replication.closing` | 199,462 | 29,598 | 886 |
| `replication.completion_proposed` | 13,741 | 6,804 | 48 |
| `replication.copy_discarded` | 9,649,551 | 94,475 | 2,877 |
| `replication.entries_resent` | 1,870,734 | 74,718 | 1,321 |
| `replication.epoch_proposed` | 478,261 | 37,168 | 755 |
| `replication.failover_proposed` | 1,644,054 | 65,797 | 3,191 |
| `replication.incomplete_candidate_proposed` | 14,443 | 6,974 | 52 |
| `replication.log_opened` | 24,968,214 | 99,639 | 7,159 |
| `replication.message_deferred` | 4,815,750 | 87,119 | 3,939 |
| `replication.newer_disk_proposed` | 2,140,132 | 47,758 | 2,535 |
| `replication.packet_delivered` | 92,467,590 | 97,471 | 4,069 |
| `replication.packet_released` | 96,129,655 | 97,551 | 4,393 |
| `replication.snapshot_installed` | 14,006,334 | 99,625 | 4,564 |
| `replication.snapshot_part_received` | 4,457,104 | 84,469 | 2,168 |
| `replication.snapshot_part_sent` | 14,141,443 | 99,632 | 5,207 |
| `replication.snapshot_postponed` | 95,632 | 2,288 | 80 |
| `replication.state_machine_restored` | 16,633,414 | 99,817 | 6,532 |
| `replication.swap_delayed` | 19,712 | 2,118 | 25 |
| `replication.swap_proposed` | 7,126,774 | 99,342 | 2,988 |
| `replication.swap_started` | 7,444,062 | 99,364 | 4,447 |
| `replication.values_fetched` | 75 | 64 | 0 |
| `replication.values_requested` | 206 | 134 | 0 |
| `request.applied` | 24,239,298 | 99,564 | 14,783 |
| `revocation.answered` | 4,666,540 | 79,708 | 3,841 |
| `revocation.received` | 3,653,057 | 75,557 | 3,635 |
| `revocation.relayed` | 266,027 | 25,858 | 708 |
| `revocation.sent` | 3,958,912 | 75,854 | 3,956 |
| `revocation.timed_out` | 9,336 | 5,158 | 147 |
| `site.call_accepted` | 24,514,217 | 99,706 | 14,149 |
| `site.call_answered` | 22,898,196 | 98,748 | 11,121 |
| `site.leave_begun` | 301,173 | 38,661 | 3,419 |
| `site.replicas_closed` | 198,465 | 29,514 | 2,048 |
| `site.replicas_closing` | 199,670 | 29,623 | 2,107 |
| `steal.announced` | 2,137,003 | 81,717 | 3,318 |
| `steal.announced_early` | 2,065,967 | 56,492 | 1,613 |
| `steal.evacuated` | 10,375 | 2,691 | 87 |
| `steal.lifeline_registered` | 13,684,653 | 98,913 | 9,708 |
| `steal.received` | 7,166,062 | 90,156 | 4,856 |
| `steal.requested` | 56,258,190 | 98,963 | 14,209 |
| `steal.sent` | 7,200,059 | 90,374 | 5,487 |
| `token.delayed` | 143,388 | 9,054 | 421 |
| `update.converted` | 14,850 | 528 | 21 |
