# A task that ended its thread hung the worker

**Found by** the independent test of memory at 7f9a980, as a lead.

**Symptom.** After `syscall(SYS_exit)`, `--local` did not end, and a cluster failed the program only after 72 s, with "got no CPU time".

**Cause.** The sandbox allowed the exit of one thread. The helpers of parallel loops kept the process alive.

**Fix.** That call is forbidden. No thread of a worker ends before its process.

**Test.** `test_exit_of_one_thread_fails_the_program`.
