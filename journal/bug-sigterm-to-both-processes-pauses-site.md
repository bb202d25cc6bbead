# A stop signal to both processes of a site is stored as a pause

**Found by** the independent test of the operator's tools at a238824. The restarted site stayed away.

**Cause.** The supervisor read its child's notice of a leave before its own SIGTERM, and took that leave for a client's request.

**Fix.** It handles the notice after all pending signals, and stores no pause while it stops. Its state file is also overwritten in place now,
so that a full disk cannot empty it.

**Test.** `test_stop_signal_to_both_processes_is_no_pause` in tests/cluster/test_schedule.py.
