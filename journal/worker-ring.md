# How tasks and results cross between site and worker

The whole runtime may spend 3 µs on an empty task, and waking a process on another core takes about 60 µs here. A
stencil task rewrites 192 KiB, and the site may not trust or share any memory that a worker can write.

All figures are from `worker_benchmark` on one host (32-core AMD EPYC virtual machine) at a load of 20 to 30 from
compilers. Workers have idle priority, so elapsed times are noisy; CPU times are steadier. Times are µs for each task.
The variants in the two tables ran alternately, three times each.

## When the worker wakes the site

| Empty tasks | Elapsed | Site CPU | Worker CPU |
|---|---|---|---|
| After each result | 5.63, 2.00, 2.27 | 3.01, 1.91, 2.14 | 2.61, 1.98, 2.25 |
| **After 125 µs of work, or before sleeping** | 1.76, 1.12, 0.99 | 1.07, 0.88, 0.87 | 1.12, 1.11, 0.97 |

Each result is still published at once, which tells the site which task was running when a worker dies. Deferring the
wake-up could hold results behind a task that is far longer than predicted, so the site polls every 2 ms while short
tasks are queued. The remaining profile is flat: the codec is about a third, and no function is above 6%.

## How a written item returns

| Rewrite of 192 KiB | Elapsed | Site CPU | Worker CPU |
|---|---|---|---|
| Streamed through the 256 KiB ring | 120, 113, 152 | 47, 46, 50 | 50, 49, 51 |
| **Written in the worker's own arena; the site copies it out** | 29, 37, 53 | 17, 27, 26 | 21, 25, 30 |

Two copies remain, and were 63% of the profile: into the private buffer, and out of it. Not tried: handing the pages to
the site, which needs a page-table change for each task that the worker cannot be trusted to make.

A wrong assumption: that `std::ranges::copy` of bytes is `memmove`. perf showed the time in `Buffer::copy_from` itself,
which libstdc++ 12 had compiled to a loop. `std::copy` took worker CPU from 30, 39, 34 to 16, 25, 27 (consecutive runs,
not alternated).

## Queue depth

The estimate for a microthread moves halfway up to a longer sample, 1/32 down to a shorter one, and starts at 250 µs or
more. One microthread often has both 1 µs and 10 ms calls (a dry tile and a wet one), and 500 long tasks in one queue
cost much more than a shallow queue. This is reasoned, not measured, and can still happen after 200 short calls in a
row: tasks are not recalled from a worker's ring.

Open: a process start costs 8.8 ms of CPU, of which about 6.6 ms is exec and the loading of 11 shared libraries
(`/bin/true` took 1.9 ms). So up to 64 idle processes are kept; with fewer, 60 alternating programs would start a
process for every task.
