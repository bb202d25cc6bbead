# Confining a module, and suspending its tasks

## Static initializers

They run inside `dlopen`, which must open a file, and the sandbox allows no `open`.

| Option | Verdict |
|---|---|
| Install the filter after `dlopen` | Initializers run unconfined. |
| A first filter that allows `openat`, then a second | Initializers can open any file. |
| Landlock for the loading phase | Needs a kernel option that not every desktop or container has. |
| **Trap `openat`; the SIGSYS handler gives the dynamic loader an inherited descriptor** | One filter, and the kernel never allows an open. |

Only the last was built.

## No clock, but a measured run time

Measured with a throwaway probe on a 32-core AMD EPYC virtual machine.

| Option | Cost |
|---|---|
| Trap `rdtsc` with `PR_SET_TSC` | A round trip between two processes on one core rose from 7.5 and 7.4 µs to 24.0 and 23.9 µs, presumably because each switch writes CR4, which the hypervisor intercepts. |
| Then time tasks with a real `clock_gettime` call | 286 ns, or 662 ns for thread CPU time, against 33 ns through the vDSO |
| **Leave `rdtsc`, and make the vDSO's data pages inaccessible** | Nothing for each task. It also stops the coarse clocks, which never execute `rdtsc`. |

The first plan was `PR_SET_TSC`, on the wrong guess that it was free. Run time is therefore elapsed time, and includes
preemption.

## Bounding suspended tasks

Refusing new tasks at a limit can deadlock: the answer that a suspended task needs may depend on a task that has not
started. Instead, a worker keeps 256 stacks and unwinds any further task, which is later replayed with the answers that
it has had. The same replay serves three more cases with no repeated request: a killed worker, an evicted idle process,
and a task that suspended early in a worker that is now busy.

## Merging deltas

Filling the gaps between small deltas with the operator's identity would give one delta for each item. It was rejected
because the depth rule compares ranges: a read of a gap would be reported as a race. Only overlapping and adjacent
deltas merge.

## Found by testing

Under UBSan every worker died of SIGSYS. strace showed the `vptr` check calling `pipe2` to probe memory.
