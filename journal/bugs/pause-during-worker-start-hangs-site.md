# A pause of a site's process group during a worker's start hung the site

**Found by.** The independent test of client histories at 7f9a980.

**Symptom.** After SIGSTOP and SIGCONT to its group, a site stayed in `posix_spawn`, with a stopped child.

**Cause.** The child left the group between the two signals, and before the exec for which `posix_spawn` waits.

**Fix.** A worker starts in the site's group with its signals blocked, and leaves the group after exec. It can still
miss the SIGCONT, but the site no longer waits for it, and `WorkerMonitor` continues a worker that gets no CPU time
before it has loaded its module. The supervisor and `neap cluster up` had the same race. They use `fork_process_group`,
in which the parent sends SIGCONT once the child has left. Keeping workers in the site's group has no race, but they
would have had to ignore SIGTERM.

**Test.** `WorkerPoolTest.StartingWorkerOutlastsSignalsToTheSitesProcessGroup` stops a worker before it has left the
group, and fails without the fix. The window inside `posix_spawn` cannot be hit deterministically; the tester's check
met the race within 5,000 pauses, and the site continued.
