# A dispute waited for a site that had crashed or left

**Found by** the independent test of checkpoints at caf1e16: 2 of 83 programs still waited for a verdict after 70 s. That run was not
traced; the simulation shows this cause.

**Cause.** The coordinator and the arbiter each waited only for a timeout, which is 120 and 40 times the run time of the repetitions.
For a task of 1 s that is 19 and 6 minutes, and for one of 5 minutes, 30 and 10 hours.

**Fix.** The coordinator records the arbiter's process, and restarts the program once that has been absent for 20 s. The arbiter drops
absent sites every 10 s, and asks another site if it then has results from only two.

**Test.** `Audit.DisputeEndsSoonAfterTheCrashOrLeaveOfAnySite` fails without the fix.
