# A leave that waits keeps its site from working again

Also `resume-during-leave-is-ignored`. **Found by** the independent test of the operator's tools at 7f9a980. With one full successor, desktops
stayed `leaving` after `neap resume`. A resume during the leave of `neap leave` was undone when that leave ended.

**Cause.** The supervisor started a working child only after the leaving one had exited, and only then learned of a client's leave.

**Fix.** The child signals the start of its leave, and the pause begins then. If a leave keeps the site from working for 10 s, the supervisor
interrupts it: the child saves its replicas to disk, and restarts with workers.

**Cost.** The site's remaining shards fail over, or wait, during that restart. The placement still selects full successors.

**Test.** `test_resume_ends_a_leave_that_waits_for_a_stalled_disk`.
