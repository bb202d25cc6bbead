# The cost of a task

## Problem

The limit for an empty task is estimated at 3 us. On one worker, `fibonacci` cost 4.2 us of CPU time a task: 2.6 in the
site and 1.6 in the worker. In a cluster the site's part rose to 4.6 us, and `fibonacci 28` took 15 s on 32 workers.
The profile was flat: about a fifth each in the codec and in the allocator, and the rest spread over the frame path.

## Changes

One shared host, three runs each. The ranges are wide, so byte counts are the more reliable figures.

| Change | Measure | Before | After |
|---|---|---|---|
| Inline the codec's field access; no copy of a ring message | `fibonacci 25`, CPU s | 1.27 to 1.65 | 1.13 to 1.33 |
| Bound the tasks queued in workers | 32 workers, CPU us a task | 13 (`fibonacci 28`, one run) | 10 to 14 (`fibonacci 25`) |
| Fill a busy worker with tasks under 4 us before waking another | `fibonacci 25`, 32 workers, CPU s | 3.6 to 5.0 | 1.8 to 3.1 |
| A thief takes every second old frame | 1 million empty tasks, 4 sites, MB sent | 103 to 149 | 56 to 58 |
| Space checkpoints by their size, up to 20 ms | 2 million empty tasks, MB sent | 108 to 127 | 54 to 91 |
| The same | 98,304 accumulations of 32 KiB, MB sent | 612 to 759 | 299 to 374 |

- **Steals.** Hundreds of tasks in a worker make the ready queue of a recursion long. The policy took a long queue for a
  flat backlog and gave away its oldest quarter, which is nearly all of the work.
- **Checkpoints.** Each token to another shard forced a checkpoint of all live frames and all changed delta sets. The
  delay applies only to an attempt that is alone in its shard and has a backlog of tasks under 100 us. A limit of 4 ms
  gave about half of the gain.
- **Recall.** A microthread that turned long stranded the tasks queued behind it. After 50 to 100 ms of silence the site
  claims them through a counter in shared memory, and the worker skips them.

All changes together, with the other commits of the same hour, on one host with 16 one-worker sites on 20 cores, three
alternating runs: `fork-join --task-ms 0 --tasks 6000000` went from 2.06 to 2.47 million tasks a second to 2.73 to 3.19.
`hot-items --task-ms 0 --tasks 400000 --round-tasks 8192 --variant accumulate` went from 210,000 to 227,000 updates a
second to 278,000 to 379,000. In single runs, `fibonacci 28` takes 3.4 s on one worker and 4.5 s on 32, and `stencil`
reaches 52% efficiency at 1 ms and 33% at 0.4 ms.

## Tried and not adopted

- Under 256 queued tasks for one worker: 1.2 to 2.7 s elapsed instead of 0.73 s.
- Letting one sample at most double a run time estimate: no gain outside the noise.
- mimalloc saved about 12% of the CPU time of `fibonacci 26`. jemalloc saved about 27% there, and 10 to 15% of the
  sites' CPU time in a cluster. Its effect on the idle size, the memory cap and the sanitizer builds is not yet measured.

## What remains

- A written body is copied twice: the worker copies the committed body, and the site copies the result out of the
  worker's memory. A worker can undo `mprotect`, so only a sealed file would save the second copy, at the price of page
  faults for every body. In a stencil of 0.4 ms tasks, all copies in user space were 7% of the CPU time; the sites' time
  in the kernel and in TLS was 39%.
- A checkpoint ships a changed delta set whole, and a grant carries all conflicting depth marks.
