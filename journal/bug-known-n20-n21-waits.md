# Waits that only a returning site or `neap recover` ends

**Found by** reading the documented limits at 7f9a980. `neap status` named no site while a sole voter waited, and never named the remedy.

**Fix.** It lists the members that a sole voter awaits, and says to start the listed sites or to run `neap recover`. The log and each
failed request name the awaited `--join` addresses. The waits themselves stay, because one disk may be old:

| Wait | The run that looks the same, and in which continuing answers wrongly |
|---|---|
| Of three voters, one lost its disk and another restarted | The restarted disk is old, and the third was cut off while the other two confirmed writes |
| One replica crashed, and the other returned empty | The crashed one has an old disk |
| A restarted sole voter lacks a member or a seed | Its disk is a device snapshot, and the absent site became a voter |
| One site remains, and successors join after the leavers have exited | See [the bug](bug-quorum-lost-during-joins-and-leaves.md) |

**A leave with no quorum** cannot be recorded, so the voters later take that site for crashed. If both replicas of a shard left that way and stay
away for longer than a rollback costs, the program rolls back, with the same output. The voters see the same as after a power cut, for which they must
not wait. With leaves alone, 60 seeds with absences of 4 minutes and more roll nothing back: the last voters stay until the other leavers are recorded.

**A disk that is newer than every view** made `neap recover` refuse, with no way out if the voters were lost. A site that is no voter stores its
view up to 10 s late, so a power cut after a failover was enough. The plan now continues from the newest copy of each such shard, in a later
epoch, and marks it possibly stale. Work shards that the view does not know are lost. Storing each view at once was rejected: it would cost every
site a write of the whole view for each change of its shards, and a backup can still get a batch before its view.

**Tests.** `StaleRecovery.ContinuesFromCopiesThatAreNewerThanEveryView`, `GracefulStop.StatusNamesTheMemberThatASoleVoterAwaits`, `LeavesAndJoins.LongAbsencesRollNoProgramBack`.
