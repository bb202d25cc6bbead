# Two of three voters restart without the third

A restarted voter may have an old disk, so a restart needed all three voters. If one had lost its disk, even a graceful
restart of one other stopped the cluster until `neap recover`. In `LostVoter.OtherTwoLeaveAndReturn`, that is all 54 cases.

| Option | Result |
|---|---|
| Trust a majority once a new site has the lost voter's address | Not built. The voter may only have moved, and one old disk would then fork the views. |
| Shrink to two voters when one leaves while another is suspect | Not built. If the suspect was only paused, it and the voter that stays have no quorum until the leaver returns. |
| Trust any disk that was closed gracefully | Unsafe. B closes, returns, and commits with C. It gets the closed disk back, and elects A. |
| A closed disk counts only together with one named witness | Chosen. It only adds quorums, so no case gets worse. |

`raft_quorum.h` has the argument, and `RaftRandomSchedules.ClosuresKeepThemConsistent` tests it with old disks. Closures do not
count while the voters change, so the leader adds no voter until it has a quorum without them. Otherwise the entry that adds
the replacement could never commit.

The first version of that test passed even with obsolete closures accepted: it seldom had three voters, a long partition and a
closed disk together. It now favours those, and fails for that defect and for one that ignores the witness. The real code passed
33,000 schedules.

The supervisor had let no process end during the repair of a lost disk. With leaves allowed then, 4 of 400 seeds that had only
those two faults still stalled. The two voters had exited after the replacement was added and before the lost voter was removed,
and four voters need all four. They now stay until that change is complete, and 2,000 such seeds pass. The supervisor now allows
those leaves in seeds with no fault that delays the voters.

A crash writes no closure. Two crashed voters and an absent one cannot be told from one old disk and a voter that is down
with the newest entries, so that case still waits.

The new message sizes changed the schedule of `AllSitesLeaveTogetherAndReturnInReverseOrder`, which found an older bug. The
neighbour that should tell a site of its release exited before its connection was open, and the site waited for its 2 s
timeout. The leader now tells offline sites itself.

Seed 61059306, one of 100,000, found a further stall. A restarted voter was told to leave while it had no quorum, and the quorum
returned just as it stopped waiting. Its admission erased the closure during its last fsync. A sweep of the timing
(`AQuorumReturnsAsALeaverStopsWaitingForIt`) then found a second window of 6 ms, in which the voter exited without learning of its
admission. Such a voter now stops announcing itself a second before it exits, and an admission after that writes a new closure.
A message that is delayed for over a second can still void the closure; the cluster then waits for the third voter.

## Four voters

Seed 62082843, one of the next 100,000, stalled. The leader of three voters is paused just before it adds a fourth. That site
crashes, and 15 ms later one of the three machines is destroyed. The leader resumes, reads the learner's old reply and proposes it.
Four voters with one lost and one restarted had no quorum, although three voters would have survived both faults.

| Option | Result |
|---|---|
| A fresh round of replies before a promotion | Not built. The leader can be paused in that round too. |
| Any three of four are a quorum | Unsafe. {A, B, C} and a quorum {C, D} of the next voters overlap only in C, whose disk may be old. |
| The same, with joint quorums during each change from four voters | Not built. A follower that has not learned of a removal's commit would need the removed voter. |
| The leader revokes an uncommitted promotion | Not built. It fails if the new voter acknowledged before its crash, or if the leader steps down. |
| Any three of four are a quorum for the last leader, while its process lives | Chosen. It only adds quorums, and changes no message. |

`raft_quorum.h` has the argument. `LostVoter.FourthVoterCrashesDuringItsPromotion` is the directed form of the seed. Its first
version also expected all shards to recover, which is wrong once the new site shares a durable shard with the lost one.
Without the rule, 22 of its 24 cases stall. With only this rule added to the released code, the seed passes. So do 66,000 random
Raft schedules, which find the second option's defect at their seed 238.
