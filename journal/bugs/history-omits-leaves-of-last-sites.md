# history-omits-leaves-of-last-sites

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** When all sites stopped together, 18 leaves gave 4 to 9 events. The others looked like power cuts.

**Cause.** The history compares the views that its shard sees, and that shard closes before most of the sites have left.

**Fix.** A site stores the start and the end of its leave on its own disk before it exits. Its next process reports them, and the
history adds the event, backdates it, or turns a recorded crash into the leave (site/leave_reporter.h). Counting a last state of
"leaving" as a leave would have missed the sites that began later, and would have hidden a crash during a leave.

**Cost.** One more disk sync in each leave, and one request after each start.

**Test.** `test_leaves_of_a_whole_cluster_have_their_own_times` in tests/cluster/test_history.py.
