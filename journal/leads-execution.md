# Leads in execution, memory, workers and clients

The independent tests from 7f9a980 to 8ef1b2b left these leads. [leads-storage.md](leads-storage.md) has those of the catalog, storage and recovery.
"Run" means real processes.

| Lead | Method | Result |
|---|---|---|
| `gmtime_r` and `perror` are forbidden system calls | Run | The first is [fixed](bugs/date-conversion-fails-program.md); the second works |
| `neap remove` refuses a lost program, since it reads it first | Reading | The removal itself gives the same error, and no record exists |
| Tasks with a named read and private ranges are slower in 0.5.0 | Run | No task ran twice. A task that reads and changes ranges of one item now owns it to commit, which [validation needs](bugs/stale-read-causes-false-race.md). With 12 items of 4 MB: 0.98 to 1.28 s in 0.4.0, and 2.26 to 2.65 s. Three other shapes differed by at most 0.15 s |
| Millions of outputs take more memory in 0.5.0 | Run | With 2 million, the coordinator peaked at 2,195 MiB instead of 1,468 (one run each). It copies and encodes them all for the result's third copy. Not changed; part of N32 |
| A remote run that waits for a worker keeps its pins | Simulation | [Fixed](bugs/suspended-task-blocks-named-item.md) |
| A result with a header of over 128 MiB is a site fault | Simulation | [Fixed](bugs/large-result-fails-retried-task.md) |
| A long second run blocks a replay | Simulation | [Fixed](bugs/second-run-blocks-required-run.md) |
| `export_attachment` repeats a spec for each filled slot | Simulation | [Fixed](bugs/moving-anchor-repeats-arguments.md) |
| A task can write a name under `.neap/` | Simulation | [Fixed](bugs/task-writes-reserved-name.md) |
| A relocation was 60 s late, once | Reading | Not reproduced. The download's timeout doubles only while a live holder has the request, and has a maximum. The output was right |
| Inputs of an unavailable shard get no further copy | Reading | The checkpointer now copies them from a live holder |
| `undecided_count_` is not saved | Reading | It is part of the record now |
| A replay takes a resource error for another result | Reading | It gets the error only after the retries on other sites. The program then rolls back, and no site is blamed. Only the log's reason is wrong |
| A durable program fails if the verdict of a dispute does not arrive | Reading | True, and safe: two runs did differ, and its writes cannot be recomputed |
| A sample's dispute that is reported after the program's end is not saved | Reading | True. If the auditor then leaves before its verdict, the output is served as if the sample had been dropped. Not changed |
| A dispute after the program's end cannot fetch the module | Reading | True for a third site that never had it. The verdict is then undecided, and an output that may be right is refused. Not changed |
| A task that polls a named item grows `requested_items` | Not run | |
| After an undecided verdict, the auditor disputes two more results of the discarded attempt | Simulation | With a slow third site each took over 100 s, which delayed a program by minutes. Not changed |
| `close_dispute` gives a verdict at its timeout | Reading | True: it judges by the sites that have answered. Not changed, and not run |
| One program's retries stop all others | Reading | Only while four for each worker run elsewhere. Each ends after 8 runs, and one that waits for a site to join does not count |
| `record_wasted_run` charges any local error to the site | Reading | Only if the task then succeeds elsewhere. One wrong charge is [fixed](bugs/leaked-memory-fails-later-task.md) |
| Obsolete audits queue up with a pure module on a faulty site | Not run | They use the queue of [impure-module-blames-sites](bugs/impure-module-blames-sites.md) |
| A `noexcept` microthread ends its worker | Test | [Fixed earlier](bugs/noexcept-read-aborts-worker.md) |
| `syscall(SYS_exit)` hangs a worker | Test | [Fixed earlier](bugs/thread-exit-hangs-worker.md) |
| A spurious exit event frees a core; Ctrl-Z hangs a site | Reading | Fixed earlier: [events](bugs/site-hangs-waiting-for-live-worker.md), [pauses](bugs/pause-during-worker-start-hangs-site.md) |
| The library's initializer depth is not saved; `errno` is not reset on helpers; `write_pages` ignores a failure | Reading | It is saved; it is reset; the failure ends the worker |
| Body arenas of 2,000 programs exhaust the address space | Reading | Only a program with a worker or a live large item on the site has one, and a night has 60. Not changed |
| A stale run that loops is never validated | Test | Each value is checked with all earlier ones, so no run computes on an inconsistent view |
| A put and a delete pass unnoticed, since absence has one version | Reading | The item is absent at the commit, as the task saw, so the task is serialized there |
| Sealing an absent item; a delta on an item of over 64 MiB | Reading | Both now fail with their cause |
| Many small items or absent elements stall a commit | Test | Fixed earlier: [elements](bugs/many-element-commit-stalls.md), [failovers](bugs/failover-of-many-records-never-ends.md) |
| Contended programs, and reads of their items, are slow | | [N4](bugs/known-n4-contended-items.md) |
| A name that a program has resolved keeps its record | Reading | True: one small record for each distinct name. No answer depends on it |
| Chunks that arrive after an upload has expired stay | Reading | True if its client then dies. It costs space only, and takes an upload of over a day |
| Gateway replies have no flow control; failover loops with many names or frames | Test | Fixed earlier, in layers that all shards share: [queues](bugs/catch-up-overflows-send-queue.md), [failovers](bugs/failover-of-many-records-never-ends.md) |
| `declared_round_counts` has no bound | Test | [Fixed earlier](bugs/unbounded-round-counts-abort-sites.md) |
| One seed with another key ends a wait | Test | [Fixed earlier](bugs/wait-rejected-in-rolling-restart.md) |
| `request_leave` trusts a status without a quorum | Reading | A site that has returned and answers is shown as joining, and is asked |
| `neap run` gives no id if reading the output times out | Reading | It exits 4 and names the program |
| A timeout says "has not answered" of a healthy site | Simulation | The text is vague, but the outcome and the exit code are right |
| `cluster down` on a renamed directory; a relative `--http-token-file` | Reading | Sites are found by their logs; the path is saved as an absolute one |
| `status` with a key in a pipe, a remembered wrong `--host`, `schedule = []` | Not run | Each was an immediate error that lost nothing |
| The owner of a key file is not checked | Test | [Fixed earlier](bugs/key-file-of-other-user-accepted.md) |
| Six idle connections a second occupy the HTTP threads | Reading | True while they last. The site's event loop is not affected |
| One late site hides its subtree from `neap status` | Simulation | [Fixed](bugs/late-site-hides-subtree.md) |
| A second SIGINT ignores a pending change of voters | Reading | `is_vote_needed` uses the last logged view |
