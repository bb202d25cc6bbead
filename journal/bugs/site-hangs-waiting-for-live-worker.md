# A site waited for ever for a worker that had not exited

**Found by.** The independent test of client histories at 7f9a980.

**Symptom.** With clients that submit and cancel programs, a site stopped answering and logging, and ignored SIGTERM. It
was in `waitpid` on its newest worker. The unexplained stall of final-check.md has the same symptoms.

**Cause.** Asio reuses the state of a removed descriptor while that state's event is still queued, and then completes
the wait of a new descriptor with it. The pool took the event on a new worker's pidfd as proof of its exit.

**Fix.** `DescriptorWatch` confirms each event with `poll` before it calls the handler, which also covers the watch of a
killed worker. The other users of `async_wait` make non-blocking calls. It costs one system call for each wake-up by a
worker.

**Test.** `RealEventLoopTest.NewDescriptorWatchGetsNoEventOfARemovedOne` produces the reuse, and fails without the fix.
