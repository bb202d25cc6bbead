# Four of five voters regained no quorum after an outage

**Found by** following the lead of [an undone change](leave-during-power-cut-loses-quorum.md) at 03b4256.

**Symptom.** Most voters failed, and all but one returned. No quorum formed until that one returned too. On real sites whose leader survived,
this happened in 3 of 4 trials with 0.6.0, and in none of 4 with the fix.

**Cause.** The leader logged the removal of the first suspect voter without knowing whether the others ran. A removal applies once it is logged. So if
that voter returned and another stayed away, the four that counted were one short. A surviving leader needs only three of them if the previous five agree
too, but it sent nothing to the removed voter.

**Fix.** The leader starts a round of heartbeats, and removes a suspect voter only if those that answer could commit that. It also sends its heartbeats and
vote requests to a fifth voter whose removal is uncommitted. The quorums are unchanged.

**Limit.** If the other voters fail after they have answered, the removal stands, and the quorums of four voters apply.

**Cost.** The failover from a voter takes one more round trip.

**Tests.** `VoterRemoval` has five outages with 40 seeds each. Without the fix, 109 of the 200 fail.
