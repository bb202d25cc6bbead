# Fault points in 100,000 seeds

`simulate_faults --first-seed 11000000 --seed-count 100000`, at commit e6c5aed.

| Fault point | Times reached | Seeds | Faults aimed at it |
|---|---:|---:|---:|
| `attempt.ended` | 1,334,936 | 95,625 | 4,075 |
| `attempt.probed` | 346,513 | 84,020 | 2,182 |
| `attempt.producer_paused` | 204,780 | 7,410 | 322 |
| `attempt.restarted` | 30,535 | 14,364 | 557 |
| `attempt.started` | 407,311 | 97,339 | 5,753 |
| `attempt.throttled` | 8,043,434 | 9,964 | 875 |
| `body.chunk_received` | 475,831 | 18,636 | 876 |
| `body.received` | 1,572,441 | 93,534 | 5,891 |
| `body.retried` | 244,686 | 29,913 | 1,855 |
| `checkpoint.delayed` | 393,054 | 14,335 | 719 |
| `copy.evicted` | 100,971 | 6,737 | 287 |
| `directory.consulted` | 9,253,521 | 96,964 | 8,917 |
| `directory.forwarded` | 3,625,606 | 67,749 | 3,530 |
| `directory.parked` | 182,125 | 23,613 | 533 |
| `directory.registered` | 1,011,587 | 47,946 | 1,677 |
| `element.reclaimed` | 493,331 | 14,845 | 881 |
| `element.restored` | 335,415 | 14,166 | 585 |
| `element.returned` | 109,408 | 6,645 | 256 |
| `frame.committed` | 22,346,479 | 94,358 | 9,373 |
| `free.sent` | 366,007 | 12,946 | 594 |
| `item.freed` | 2,039,492 | 25,742 | 1,708 |
| `membership.admitted` | 1,189,005 | 99,841 | 4,078 |
| `membership.departure_finishing` | 255,124 | 37,280 | 1,531 |
| `membership.elected` | 311,208 | 99,885 | 3,364 |
| `membership.leadership_transferred` | 72,201 | 29,201 | 1,058 |
| `membership.learner_awaited` | 1,144,040 | 99,763 | 3,193 |
| `membership.leave_begun` | 300,058 | 39,634 | 3,158 |
| `membership.relay_chosen` | 1,987,479 | 70,764 | 4,392 |
| `membership.requests_forwarded` | 13,278,544 | 99,965 | 11,386 |
| `membership.snapshot_installed` | 738,480 | 99,968 | 4,100 |
| `membership.state_synced` | 24,615,810 | 99,888 | 11,350 |
| `membership.view_proposed` | 5,058,394 | 99,860 | 7,590 |
| `membership.voters_changed` | 4,178,894 | 99,667 | 4,434 |
| `membership.voters_proposed` | 666,741 | 99,691 | 3,012 |
| `ownership.queued` | 3,329,198 | 75,306 | 3,946 |
| `ownership.received` | 2,935,691 | 69,943 | 3,371 |
| `ownership.requested` | 3,266,819 | 75,108 | 3,918 |
| `ownership.sent` | 2,939,371 | 70,059 | 3,624 |
| `permission.granted` | 4,805,053 | 96,703 | 6,398 |
| `permission.queued` | 5,086,274 | 96,703 | 6,692 |
| `permission.received` | 4,738,928 | 95,819 | 5,907 |
| `permission.released` | 3,066,582 | 73,045 | 2,399 |
| `permission.requested` | 5,111,236 | 96,964 | 7,283 |
| `program.published` | 381,873 | 96,099 | 3,549 |
| `replication.abandonment_proposed` | 588,493 | 48,747 | 2,164 |
| `replication.batch_applied` | 107,773,085 | 99,562 | 10,166 |
| `replication.batch_cut` | 99,742,779 | 99,570 | 11,062 |
| `replication.batch_part_received` | 83,810 | 22,264 | 175 |
| `replication.batch_saved` | 97,967,417 | 99,552 | 8,326 |
| `replication.candidate_proposed` | 15,544,237 | 99,609 | 4,476 |
| `replication.candidate_required` | 15,603,618 | 99,609 | 4,513 |
| `replication.closed_copy_proposed` | 1,822,643 | 23,630 | 743 |
| `replication.closing` | 198,051 | 30,023 | 905 |
| `replication.copy_discarded` | 8,944,607 | 94,587 | 2,990 |
| `replication.entries_resent` | 1,681,757 | 73,880 | 1,331 |
| `replication.epoch_proposed` | 447,191 | 34,640 | 776 |
| `replication.failover_proposed` | 1,466,401 | 62,852 | 3,291 |
| `replication.log_opened` | 23,838,239 | 99,637 | 7,004 |
| `replication.message_deferred` | 3,949,596 | 83,601 | 3,783 |
| `replication.newer_disk_proposed` | 2,120,361 | 47,904 | 2,612 |
| `replication.packet_delivered` | 76,463,675 | 97,490 | 4,435 |
| `replication.packet_released` | 79,723,043 | 97,585 | 4,661 |
| `replication.snapshot_installed` | 13,351,881 | 99,622 | 4,759 |
| `replication.snapshot_part_received` | 27,980 | 11,724 | 71 |
| `replication.snapshot_part_sent` | 13,523,524 | 99,629 | 5,341 |
| `replication.snapshot_postponed` | 120,104 | 2,208 | 79 |
| `replication.state_machine_restored` | 16,080,912 | 99,821 | 6,416 |
| `replication.swap_proposed` | 6,782,337 | 99,383 | 3,026 |
| `replication.swap_started` | 7,035,501 | 99,401 | 4,505 |
| `request.applied` | 16,762,569 | 99,553 | 13,913 |
| `revocation.answered` | 3,066,235 | 72,958 | 3,258 |
| `revocation.received` | 2,987,270 | 73,045 | 3,557 |
| `revocation.relayed` | 79,548 | 5,877 | 224 |
| `revocation.sent` | 3,071,340 | 73,126 | 3,834 |
| `site.call_accepted` | 16,953,729 | 99,680 | 13,726 |
| `site.call_answered` | 15,845,549 | 98,749 | 10,782 |
| `site.leave_begun` | 300,058 | 39,634 | 3,642 |
| `site.replicas_closed` | 196,940 | 29,926 | 2,002 |
| `site.replicas_closing` | 198,283 | 30,051 | 2,091 |
| `steal.announced` | 4,008,425 | 88,585 | 4,489 |
| `steal.evacuated` | 8,322 | 2,421 | 82 |
| `steal.lifeline_registered` | 13,359,523 | 99,021 | 9,783 |
| `steal.received` | 4,451,015 | 88,763 | 4,324 |
| `steal.requested` | 37,604,829 | 99,051 | 13,923 |
| `steal.sent` | 4,464,451 | 88,995 | 4,950 |
| `update.converted` | 16,423 | 639 | 34 |
