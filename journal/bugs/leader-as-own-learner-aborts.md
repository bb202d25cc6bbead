# A leader that regained its vote aborted

**Found by** seed 1297 of `MembershipRandomFaults`, which also fails at 03b4256.

**Symptom.** A site ended with "assertion failed: !is_leader()".

**Cause.** A leaving voter restarted before its removal had committed, was elected, and committed it. Its successor crashed, so it stayed the leader, and selected itself as the
next voter. It then sent an `AppendRequest` to that learner, itself.

**Fix.** A leader sends none to itself. Its own acknowledgements already count for the promotion.

**Test.** `MembershipRandomFaults.RemovedLeaderBecomesAVoterAgain` runs that seed, which aborts without the fix.
