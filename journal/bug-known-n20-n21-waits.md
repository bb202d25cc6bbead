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

**A leave with no quorum** was not recorded, so the voters later took that site for crashed, and programs rolled back. The leaver now sends a notice
to the voters and its connected peers. They store it, and have the site listed as offline once there is a quorum (`departure_relay.h`). Its shards are then
awaited like those of any offline site. This adds a stored record, a message and a proposal.

If no notified site reaches the voters before a rollback is due, the program still rolls back, with the same output. No fix is possible there: the
voters see the same as after a power cut, for which they must not wait. `LeaveWithoutQuorum.RollsNothingBackIfNoOtherSiteIsReachable` is expected to fail.

**A disk that is newer than every view** made `neap recover` refuse, with no way out if the voters were lost. A site that is no voter stores its
view up to 10 s late, so a power cut after a failover was enough. The plan now continues from the newest copy of each such shard, in a later
epoch, and marks it possibly stale. Work shards that the view does not know are lost. Storing each view at once was rejected: it would cost every
site a write of the whole view for each change of its shards, and a backup can still get a batch before its view.

**Tests.** `LeaveWithoutQuorum.RollsNothingBack` and `RollsNothingBackIfTheNotifiedSiteRestarts` fail without the notice. Also
`StaleRecovery.ContinuesFromCopiesThatAreNewerThanEveryView`, `GracefulStop.StatusNamesTheMemberThatASoleVoterAwaits`, `LeavesAndJoins.LongAbsencesRollNoProgramBack`.
