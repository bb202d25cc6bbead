# 65,536 declared writes stalled the daemon for seconds

**Found by** the independent memory test at 7f9a980. Healthy sites became suspect 14 times in one program.

**Cause.** `find_undeclared_body_size` searched all declarations for each write.

**Fix.** It uses a hash set. So do `FusionPlanner::plan_task` and `check_fusion_report`, and a transaction's pins are in a tree.

**Test.** `test_many_accesses.py` compares the CPU time of declared writes with that of as many declared reads.
