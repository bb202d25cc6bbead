# Waits that only a returning site or `neap recover` ends

**Found by** reading the documented limits at 7f9a980. `neap status` named no site while a sole voter waited, and never named the remedy.

**Fix.** It lists the members that a sole voter awaits, and says to start the listed sites or to run `neap recover`. The log and each
failed request name the awaited `--join` addresses. The waits themselves stay, because one disk may be old:

| Wait | The run that looks the same, and in which continuing answers wrongly |
|---|---|
| Of three voters, one lost its disk and another restarted | The restarted disk is old, and the third was cut off while the other two confirmed writes |
| One replica crashed, and the other returned empty | The crashed one has an old disk |
| A restarted sole voter lacks a member or a seed | Its disk is a device snapshot, and the absent site became a voter |
| One site remains, and successors join after the leavers have exited | See [the bug](quorum-lost-during-joins-and-leaves.md) |

**A leave with no quorum** is not recorded, so the voters later take that site for crashed. If both replicas of a shard left that way and stay away
for longer than a rollback costs, the program rolls back, with the same output. `LeaveWithoutQuorum.RollsNothingBack` is expected to fail.

A fix passed that test and was undone. The leaver notified the sites that it could reach, which had it listed as offline once there was a quorum. An independent
test of real sites then found two worse faults, each after one desktop had left during a power cut of the servers:

- Programs were blocked after the servers had returned. Offline replicas are awaited, whereas a crash costs only a rollback.
- Four of five voters regained no quorum. `plan_voter_change` removed a restarting, suspect server before the offline desktop, and the change could not commit.

For a leaver that reaches no site, no fix is possible: the voters see the same as after a power cut, for which they must not wait.

**A disk that is newer than every view** made `neap recover` refuse, with no way out if the voters were lost. A site that is no voter stores its
view up to 10 s late, so a power cut after a failover was enough. The plan now continues from the newest copy of each such shard, in a later
epoch, and marks it possibly stale. Work shards that the view does not know are lost. Storing each view at once was rejected: it would cost every
site a write of the whole view for each change of its shards, and a backup can still get a batch before its view.

**Tests.** `StaleRecovery.ContinuesFromCopiesThatAreNewerThanEveryView`, `GracefulStop.StatusNamesTheMemberThatASoleVoterAwaits`, `LeavesAndJoins.LongAbsencesRollNoProgramBack`.
