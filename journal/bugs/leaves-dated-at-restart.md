# leaves-dated-at-restart

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** The leaves of a stopped cluster were dated at its next start, so the stop was invisible.

**Cause.** An event was dated when its shard saw the view.

**Fix.** That of [history-omits-leaves-of-last-sites](history-omits-leaves-of-last-sites.md): a site reports the time of its
leave when it returns. The leave of one that never returns keeps the time at which the history saw it.

**Test.** `test_leaves_of_a_whole_cluster_have_their_own_times` in tests/cluster/test_history.py.
