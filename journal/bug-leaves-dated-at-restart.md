# leaves-dated-at-restart

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** Leaves of a stopped cluster are dated at its next start.

**Cause**, by the tester's reading. An event is dated when it is recorded.

**Status.** Open.

**Test.** None yet.
