# The race check

The depth rule passes unordered conflicting accesses if the shallower one runs first. On one machine it usually does,
so a race can first show on a cluster. `--check` tests happens-before itself.

**Representation.** Vector clocks need a bounded number of threads, and a search of the frame graph for each access keeps
the whole graph. Neither was built. Instead, frames that access items are numbered in commit order, and an ancestor set
is a list of runs, which collapses to one run at each barrier. A test compares it with the transitive closure of 5,000
random graphs.

**A quadratic join.** The first version merged a frame's whole ancestor set for each token. With 4,096 interleaved chains
of 100 updates and one join, the run took 13 s on a loaded machine. Parts are now merged only with parts of similar size:
3.8 CPU-seconds and 38 MB, against 3.0 CPU-seconds and 26 MB without the check (one run each).

**Results are not commits.** A task's result can turn out stale, and its next run can access other items. Checking at
the result would then report a race that no committed run has, so executors got `check_commit`.

**Await orders frames.** The first version treated `Await` as a plain read, and reported a false race between the
creator of a named item and a deeper frame that awaits it. The program's first write now counts as the creation. This
misses a race if the item existed before the program began.
