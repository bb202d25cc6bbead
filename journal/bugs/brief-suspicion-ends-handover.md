# A leaver exits with its data because a successor is briefly suspect

**Found by** reading, in the independent test of replication at 7f9a980. With two staying sites, a pause of one for 5 s made leavers save
their replicas to disk and exit.

**Cause.** A suspect site did not count as a successor, and the wait for one was 2.5 s.

**Fix.** A voter that has just become suspect counts for 20 s, unless it refuses a connection. Seed 109 of the replication fault test also
showed the opposite mistake: leavers waited minutes for running voters that a logged removal had left without a quorum. They now need a majority of both sets.

**Cost.** A leave that lacks a successor because a machine has just lost power takes up to 20 s longer.

**Test.** `GracefulStop.LeaverWaitsForABrieflyPausedSuccessor`.
