# Four of five voters regained no quorum

**Found by** the independent test of the changes to leaves after caf1e16. 59b9ce6 caused it, and no release has it.

**Symptom.** Three servers crashed, a desktop voter left, and the servers restarted. No quorum formed until the leaver returned, in 3 of 6 trials.

**Cause.** `plan_voter_change` removed a restarting, suspect server before the offline desktop, and that change could not commit. That was [reachable without the late recording too](voter-removal-loses-quorum.md), and is fixed.

**Fix.** a13748d undoes [the late recording of leaves](known-n20-n21-waits.md).

**Test.** `VoterRemoval.KeepsTheQuorumIfAVoterLeavesDuringTheOutage` fails in 7 of 40 seeds on 03b4256 with the late recording, and in 9 without it. The finder's check passes again.
