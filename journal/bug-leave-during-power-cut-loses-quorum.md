# Four of five voters regained no quorum

**Found by** the independent test of the changes to leaves after caf1e16. 59b9ce6 caused it, and no release has it.

**Symptom.** Three servers crashed, a desktop voter left, and the servers restarted. No quorum formed until the leaver returned, in 3 of 6 trials.

**Cause.** `plan_voter_change` removed a restarting, suspect server before the offline desktop, and that change could not commit. By reading, it may be reachable without the late recording too; nobody has tried that.

**Fix.** a13748d undoes [the late recording of leaves](bug-known-n20-n21-waits.md).

**Test.** None in the project. The finder's check passes again.
