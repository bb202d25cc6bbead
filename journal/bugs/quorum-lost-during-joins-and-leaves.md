# Two of three voters leave while their successors join, and the quorum is lost

**Found by** CI at 7f9a980, in `test_hosts_merge_their_measurements`. Four sites started, and two of the three members got
SIGTERM 50 and 100 ms later. Two newcomers were admitted, and the cluster then had no quorum for the rest of the run.

**Cause.** A leaver closed its replicas at the first poll, after 50 ms, at which fewer than two sites were active. It then exited
although the leader was adding a newcomer as a voter: it stayed for a change of the voters only if one of them was suspect.

**Fix.** While one site is active, a leaver waits 2.5 s for a second successor. A released voter stays until no change of the voters is
logged or due. The first leaver also [gives up its vote](last-two-leavers-cannot-restart.md).

**Cost.** The leave of the last site but one takes 2.5 s longer; a wait of 3 s failed a `Suspension` test.

**Later joins** wait for the leavers' return, and need no command. No longer timeout removes that case, and the remaining site must not become
the only voter. It would then grow the cluster without the leaver. Its old disk and the leaver's current one would later form a quorum that knows
nothing of that, and serve old values, with only one old disk. A site with a schedule returns by itself, with no workers.
`GracefulStop.LateSuccessorsNeedOnlyTheReturnOfTheNamedLeavers` delays the joins by 2 to 9 s, and starts only the sites that `status` names.

**Test.** `GracefulStop.TwoOfThreeVotersLeaveWhileSuccessorsJoin` delays the joins by 0 to 2.1 s in 120 steps. It fails at 7f9a980.
