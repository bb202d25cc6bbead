# One long task stalled another program's stencil

It may explain two of the [stalls of N24](untraced-stalls.md).

**Found by** the independent test of execution at 7f9a980. A stencil ran no task for 30 s at a time while sites were idle.

**Cause.** Keyed frames move only by plans, and a site offered all of its cores to a plan whatever they ran. The updates of one item
were never given away either.

**Fix.** The `TaskMonitor` finds the workers that a task has occupied for 5 s. For other attempts, these do not count as cores, so
plans evacuate a site that has no others. A keyed task counts only once it is far above its usual run time, since plans know that load.
Once a second, such a site also sends its updates and up to 16 other ready frames to a random site.

**What failed.** Giving those frames to thieves. An idle site asks only its ring neighbours, and those were blocked too.

**Cost.** The stall lasts about 6 s. If long tasks block all sites, each sends those few frames once a second in vain.

**Tests.** `Transactions.LongTaskDoesNotStallAStencilOfAnotherProgram` and `LongTaskDoesNotStallUpdatesOfAnotherProgram` fail if no task
counts as long. The original case now runs 388 tasks a second beside the long task instead of 5 (one run).
