# A stop signal to both processes of a site is stored as a pause

**Found by** the independent test of the operator's tools at a238824. The restarted site stayed away.

**Cause.** The supervisor read its child's notice of a leave before its own SIGTERM, and took that leave for a client's request.

**Fix.** The notice says whether a signal has caused the leave, and only a client's request is a pause. The first fix, to store no pause
while the supervisor stops, missed a signal that reaches the child first. A child that is signalled alone now leaves and is started again.
The supervisor's state file is also overwritten in place now,
so that a full disk cannot empty it.

**Test.** `test_stop_signal_to_both_processes_is_no_pause` and `test_stop_signal_that_reaches_the_child_first_is_no_pause` in tests/cluster/test_schedule.py.
