# Paused desktops leave two servers as the only voters

**Found by** the independent test of the operator's tools at a238824. One server's crash then stopped the cluster, and the desktops could not join.

**Cause.** Since 0.4.0 a [third voter that leaves](last-two-leavers-cannot-restart.md) is removed, so its supervisor no longer kept it up.

**Fix.** A voter that leaves fewer than three behind restarts with no workers. Other leavers do not, or a whole drain would return.

**Test.** `test_third_voter_stays_up_beside_two_servers` in tests/cluster/test_schedule.py.
