# Eight faults of `neap exec` and the Python executor

**Found by** reading the new code. Each has a test in tests/cluster/test_exec.py or test_python_executor.py. The tests were not run against the code before the fixes.

| Fault | Fix |
|---|---|
| An executor cached its image by the packages' paths, so it ran a module's old code after an edit and a reload. | The key has each file's size and modification time. |
| On a `noexec` data directory, exit code 126 passed for the run's result. | The site fails the task. |
| An `--output` that matched nothing gave exit code 0, and `**/` matched exactly one directory. | `**/` matches any number, and an unmatched pattern gives exit code 1. |
| A run's directory was renamed before its files were on disk, and two commands shared one staging directory. | All runs are staged, synced with one `syncfs`, and then renamed, under a lock. An `fsync` for each file would cost three or more for each run. |
| `is_verified` ignored runs from an earlier `--no-verify`, and the executor never said that it had not verified. | `.job` lists the unverified runs, and the executor warns. |
| One run that is irreproducible, or near its timeout, failed the verification of the whole job. | The runs are repeated in 16 groups, recursively, and those at fault are missing. |
| A dangling link or a pipe among the inputs was omitted. | It is an error. |
| A failure after the submission gave exit code 1, which promises that nothing ran. | It gives 4, with the id for `--resume`. |

**Still open.** One irreproducible call fails all calls of an executor's program. The repetition in groups comes after up to six whole runs of the job, and gives up
if all groups fail; comparing each run's output in the runtime would avoid both. `--resume ID` with no command counts only up to the last run of that program.
