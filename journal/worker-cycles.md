# The workers' excess on the night's machines, and the uploads

In the [full night](full-night-with-both-designs.md), workers took 1.35 CPU seconds for each sequential second, and 14% of their elapsed time was an unexplained remainder.

**The excess has no large part, but about half of it is paid for each task or message.** So the largest gain came from [fewer and longer tasks](two-rounds-per-exchange.md). The remainder is the hand-over between two tasks.

## Where it goes

`perf` sampled one of the **separate machines** (Zen 5, two sites of four workers) for 20 s during an eighth of the night at 5efb2ba2, whose workers took 1.31. The shares are of the workers' samples.

| | Share | |
|---|---|---|
| The stepping kernel | 63.6% | About 3 points are repeated halo cells |
| Loading, preparing and storing rows | 13% | The sequential program has most of it too |
| Checksums | 4.2% | |
| Saving, packing, unpacking and loading halos | 4% | |
| Interrupts that wake another thread | 2.9% | 2,900 a second on the machine, at about 55 µs each |
| Interrupts of devices | 1.6% | The tunnel and the disk |
| Page faults | 2.2% | Mostly the first use of shared pages, as the held state grew by 570 MB. Each took about 12 µs |
| Parallel loops: spinning, yielding, binding and waking | 2% | |
| Copies and clearing | 1.8% | Cuts of parallel loops, arrivals, row buffers |

Huge pages cannot help the tiles there: those kernels have `shmem_enabled` set to `never`, which is the usual default.

## The hand-over

When programs alternate, no task waits in a worker, so each core waits for the daemon between two tasks. In a scheduler trace on **one host**, with one site of four workers and six forecasts, cores idled 2.6% of the time. For 1.7 of
those points the daemon had preempted *another* worker, while the CPU of the finished one was idle. Linux wakes a thread on the waker's CPU only if it expects the waker to sleep, as it does for a pipe but not for an eventfd.

| One host, 10 s each | Idle cores | Rescheduling interrupts | Function-call interrupts |
|---|---|---|---|
| An eventfd, three runs | 2.5, 2.3, 2.8% | 7,015; 7,716; 6,622 | 3,088; 3,308; 3,315 |
| **A pipe before the worker sleeps (built)**, alternately with those | 1.7, 2.1, 2.7% | 5,631; 5,385; 5,424 | 1,501; 1,437; 2,186 |
| A spare task at a gate that the first worker to finish opens, two runs | 2.9, 3.2% | 6,413; 6,524 | 2,865; 3,173 |
| Both | 3.2% | 6,298 | 2,398 |

- **The gain of the pipe is about 0.4% of the cores here.** It has not been measured by itself on the night's machines, where an interrupt costs more.
- **A pipe for every report** slowed a stencil of 2 ms tasks from 73 to 74% to 71 to 72%, in three pairs. Its workers have a further task queued, so the daemon moved onto a busy CPU. Those reports keep the eventfd, and the stencil is then
  level within the noise, at 0.3 and at 2 ms.
- **The spare task only moved the idle time.** Linux queued its process behind a running worker, and left the free CPU idle for 1.7 points. A worker may not bind another process, so a cure needs a gate that is a pipe too, or a
  waiting thread on each CPU. Neither was built. It could gain at most the idle time that is left, which was 3.6% on separate machines before the pipe.

## The loop around the kernel

Each step of each row checked for cuts, boundaries and unequal steps, in about 150 instructions. Inner rows now take a path without those checks. On one host that loop fell from 3.2% of the kernel's samples to about 2%, in single runs.
The sequential program gains the same.

## The sequential time is fair

The benchmark times members of the smallest forecasts, and multiplies their cost of an update by the night's count. Large terrains have more wet cells in a computed row, but fewer edges and wider strips. On **one host**, whole members under
equal rain shared two cores, one large and one small at a time on each:

| | For each counted update |
|---|---|
| Twelve members of 1.1 to 1.3 million cells | 2.85 ns; singly 2.5 to 3.1 |
| Two of 7 and 8 million | 2.81 ns; singly 2.7 and 2.9 |

The two largest forecasts are four and eight times larger again, and were not timed. One bias was found and removed: the sequential program decoded the cells between its strips from the state a second time, which was 1% of its time.

## Uploads

| Roofline | |
|---|---|
| 380 MB of packed terrain and 60 modules, at 1 Gbit/s | 3.6 s |
| The client's CPU time, 43 s on the Intel host, of which half is the prediction of costs | 5.4 s on eight such cores |

The uploads took 31 s in the full night and 40 s in an eighth. A large forecast had the link to itself until its submission returned, and that waits for a third copy of the inputs, with the program already running. Small ones overlapped
only up to 18 million cells, though each waited a second or more for busy sites. Now an upload ends its turn once its inputs are saved, and up to 48 million cells overlap.

| The last forecast is submitted after | Before | After |
|---|---|---|
| One host: four busy sites and the client on four cores, 1 Gbit/s and 4 ms, alternately | 32.6, 54.5 s | 24.9, 24.2 s |
| Separate machines: an eighth, on different machines before and after | 40.5 s | 14.4, 13.2 s |

The two changes were measured only together. The first row is limited by the client's CPU time. The pool is busy during the uploads either way, so the gain for the night is an earlier start of the large forecasts, and was not isolated.

## Tried or estimated, and not built

| Idea | Result |
|---|---|
| Delaying TCP acknowledgements with `TCP_QUICKACK` | 29,500 and 27,700 segments against 27,000 and 29,600, between four sites of one host. Busy connections already delay them |
| Hashing each row as it is loaded or stored, with a streaming state | Estimated at 1% after two rounds halved the hashing. Four times as many calls to release bytes would cost most of that |
| Updating a tile in place | A retry, a discarded speculation and a flush all need the old state. A member of one tile, which is not in place, is within 2% of the sequential program with its halos |
| Polling the sockets of a busy site every 2 ms | Estimated at 2% of the cores, for 3 to 4 ms more in each exchange of halos |
| The loss of 6 to 9% under uniform rain on Intel ([night-cycles.md](night-cycles.md)) | Not attempted. The loop that was faster there lost 6% on Zen 5, so it would need a second kernel and a choice by vendor. Equal runs on the Intel host differed by up to 60% that day |
