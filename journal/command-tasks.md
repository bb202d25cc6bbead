# Commands and Python functions as tasks

## Problem

In a trial as a hydrology team, no existing model and no Python function ran on the pool, and one bad run in 1,000 discarded the others. A plain "run a
command" would break the promise of identical output: with an older CPU, 28% of SWMM's output bytes changed.

## Where a command runs

| Option | Outcome |
|---|---|
| An `Executor` in the daemon, beside the worker pool | It would repeat the pool's capacity, memory cap and interruption, and unpack files on the event loop |
| One program for each run | Results, verification and retries for each run would be free. But the smallest program takes 32 ms, and each would bind the image. |
| A host call in the module ABI | It changes the ABI for one module |
| **A module, and a runner process beside its worker** | The task blocks on a socket. The site sees a long task, so stealing, retries, leaves and commits are unchanged. |

A site recognizes the module by one imported symbol. Four mechanisms of the pool assumed that a task is the worker's own computation:

- A worker without CPU time for 10 s is killed. The socket has a timeout of 2 s, which wakes it.
- Run time over CPU time estimates preemption. It is not measured for commands.
- The memory cap sums workers. The runner publishes its processes' memory, and stops a command just below the cap, so that only that run is lost.
- Audits blame a site for a mismatch. Commands are not audited; verification covers them, and blames nobody.

## Images

A tree is a list of 8 MiB parts, each an input named by its SHA-256. One input for each file, as in a data set, would declare over 10,000 reads in each
frame for a conda environment, and data sets follow links and drop times, without which Python recompiles every module. libarchive would bring libxml2 and ICU
into the client. One small format also carries the outputs.

My first plan read the parts only if the site's cache lacked the image. That fails: a retry on another site must make the same accesses, and a task that waits for a part
frees its core, so a cold site would start every frame. Returning a second frame that does read them fails too: an idle cold site would take an overdue task, answer at once, and
abort an hour of work. So every frame *declares* all parts, and touches them only on a miss. Workers hash all declared inputs after each task, at about 0.1 ms a
megabyte, which a short command cannot afford. The runner checks the digests of what it reads instead.

The unpacked image is not synced. Its stamp has the boot id, so a power cut cannot leave empty files that count as complete.

## The sandbox

The packaged unit forbids namespaces. Debian 12's kernel has Landlock ABI 2, so only those rights are used, also on newer kernels: the tests then exercise the
rules that Debian 12 depends on.

| ABI 2 omits | seccomp |
|---|---|
| Truncation | `truncate` is refused, and so is `O_RDONLY \| O_TRUNC`, which would empty a file of the image. `openat2` cannot be inspected, and is refused. |
| Modes, owners, times | The calls succeed and do nothing. `fchmod` is among them, since it works on a file that is open for reading. |
| Sockets | Only a stream pair. A datagram pair could send to any named socket. |
| Signals | A filter cannot tell a child from the daemon. The runner answers each call by notification, and allows its own process group, which no process can leave. `F_SETOWN` is refused. |

`stat` of other paths remains possible.

## Pinning

A frozen clock would hang any loop that waits for time, and a monotonic clock near zero makes every absolute timeout expire at once, as in Python's `Event.wait`. So the clock is
logical, and timed waits are translated. One seed for all runs would make an ensemble's members equal without any error, so the seed and the date depend on the run, and each
process of a run takes its own stream. glibc is the site's: without a mount namespace, a child process gets the site's loader, which must match its libc.

## The Python executor

An interpreter with NumPy takes some 200 ms to start, so calls that arrive together are dealt into four batches for each core. Results are appended call by call, so a crash
identifies its call, and the rest of the batch runs again. Each call unpickles its function anew: otherwise a closure's state would make results depend on the pool's size.
The image has the imported packages, and not `sys.prefix`, which is `/usr` on Debian.

## Measurements

One host, all processes on three cores, load average 30 to 38.

| Workload | Result |
|---|---|
| 1,000 commands that *sleep* 100 ms, four sites of four workers, `--no-verify`, two runs | 7.2 and 7.4 s: 87 and 84% |
| 1,000 times `true`, one local worker | 7.7 ms each |
| 18 members of conda-forge's SWMM 5.3, five sites, one killed and one leaving, verified | 19 s; all files equal those of `--local` (4.7 s), including the report with its dates |
| `Executor.map` of 1, 10,000 and 100,000 trivial calls, three sites, unverified, conda image of 285 MB, one run | 3.9, 4.3 and 7.4 s |
| Dask's `Client.map` of 1, 10,000 and 50,000, three workers, one run | 0.02, 20 and 112 s |

I took the executor's fixed cost for the upload of the image with each program. With sites that cache inputs by digest, on two cores at load average 53, a repeated
program still took 3.3 to 4.8 s, and 100,000 calls 5.4 s. A second `neap exec` with an image of 429 MB took 4.8 and 5.3 s, against 8.5 s for the first and a target of 2 s. I have
not profiled these. The client still copies and hashes every part for each submission.

Three commands that sleep 8 s take 8.2 s on three sites, and 24 s when verified, since one half then has one site.

## Not built

- Results before the job's end. The catalog serves no output of a running program.
- Verification for each run, on another CPU model, and with the file's name in its error. The whole job is verified, so one irreproducible run fails it. A run that is missing in
  only one of the two executions also counts as a disagreement.
- A stopped run is spawned again, but not necessarily on another site.
- `neap status` does not show a site without Landlock. Such a site fails its tasks and suspends itself.
