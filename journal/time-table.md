# The benchmark says where the time went

## Problem

The first table of the full night was made by two scripts beside the benchmark. They needed the files of all 211 machines, and the
reports of two of the three runs were deleted before they were copied. The report's own `core_time` had three shares, from the
sites' counters alone, so it could not tell a slow task from a core that the daemon, the kernel or the hypervisor had taken.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who measures the workers' CPU time? | A new site counter; the driver, from `/proc` | The driver, since `--installation` must measure earlier releases alike. It follows each daemon's descendants, with the time of those that have exited, and uses at most 0.5% of a core. |
| What do the hosts send? | Sums; each site's series | The series, of up to 500 bins and 15 columns, so at most 30 KB a site. The time at which 90% had finished is known only after the merge, and the last sites are judged by it. |
| When has a site finished? | Its last commit; its last bin with half a core of tasks, as in the scripts | Its last bin with an eighth of its own peak. That is the same for four busy workers, and also works for empty tasks. |
| Where is the accounting? | In the driver; in the runtime | `platform/time_account.h` turns counters into work and idle time for the benchmark, the simulator, the metrics and the [history](usage-history.md). |

A wrong assumption: that idle time is counted as it passes. A site charged it at its next event, so the first table had workers that were 191% idle
in the tail. The driver now moves what exceeds a bin's capacity to the bins before it, as it did for tasks, and a site charges the time whenever it reports.

With `--client-host`, the synthetic workloads timed their kernels on the client's zero counted cores. The mean was 0 / 0, so the schedule
and the timeout were NaN.

## Checking every output

One machine computes each reference, and the largest forecast is 21% of the night, or an estimated 65 minutes on eight cores. Computing the
references on the pool under test would hold 1,688 cores for that long, for 32 core-hours of work. Splitting a forecast by members would cut the wait to 8 minutes, but
needs the members' rasters on one machine, and the pool would still mostly wait. So the references are computed apart, on about five machines, before or after the run, and
`bench/check_report.py` compares the digests.

## Baselines

`neap bench example --variant cholesky` reported 61% and 86% for runs that had 40% and 55% against the whole factorization on one core. Its sequential program kept
tiles in `std::vector`, aligned to 16 bytes, whereas a worker aligns items to 64. The same held for every other baseline but the stencil's and the flood model's.

One host, three confined sites, the two drivers alternately, three runs each. The host was shared.

| Workload | Sequential seconds before | With aligned data | Efficiency before | After |
|---|---|---|---|---|
| `cholesky` | 12.3, 15.7, 11.0 | **7.5, 11.4, 8.1** | 109, 84, 81% | 62, 81, 59% |
| `hot-items --task-ms 0` | 0.51, 0.49, 0.47 | **0.31, 0.23, 0.24** | 10, 14, 11% | 6, 5, 6% |
| `kmeans` | 6.8, 7.2, 7.9 | 6.3, 6.8, 7.1 | 68, 72, 83% | 78, 75, 90% |
| `pipeline` | 4.7, 5.3, 5.6 | 5.0, 5.7, 5.3 | 36, 32, 39% | 34, 36, 42% |
| `river` | 7.1, 7.5, 7.0 | 7.0, 7.5, 7.3 | 87, 79, 78% | 85, 81, 85% |
| `shuffle`, unchanged | 6.4, 6.6, 6.5 | 5.9, 6.6, 7.1 | 56, 48, 46% | 51, 54, 54% |
| `wavefront`, unchanged | 7.3, 7.5, 6.9 | 8.3, 8.0, 6.4 | 72, 83, 80% | 77, 73, 75% |

The last two have scalar kernels, and show the noise. `kmeans` may have gained 6 to 10%, which is within it.

The table now has a check for such errors: the workers' CPU time for each sequential second should not be under 1. It was 0.62 to 0.81 for `cholesky` before, and is 0.88 to
1.11. It was 0.93 once for `kmeans`. So a sample of under a second can still be 12% off on a shared host.
