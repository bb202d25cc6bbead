# Fusing keyed frames

## Problem

With no spare core, a stencil needed tasks of 0.44 to 0.65 ms for 50% efficiency, where Charm++ needs 0.044 ms. The targets are
0.04 ms, 88% at 1 ms and 93% at 10 ms. The guess was that the cost is in what happens once for each task: two wake-ups, a
transaction, a log record and often a batch. [Fused tasks](fused-tasks.md) avoid those, but only for frames that write nothing.

**The guess was mostly wrong, and the targets are missed.** Fusion makes a stencil on one site two to four times as fast. Across
sites it gains 2 to 6 points at 0.3 and 1 ms, because most of the cost is for each token, record and message.

## Design

A task gets the ready frames of one microthread on several anchors, copies of the frames that wait on them, and their items. The
worker fills and fires frames itself (`worker/keyed_fusion.h`), and the site commits the net effects in one transaction.

| Choice | Reason |
|---|---|
| Each call runs in the host of an ordinary task | Outputs, logs, accumulations, spawns and parallel loops need no second implementation. It costs about 3 us a call |
| One microthread for each task | Required audits, the blame for impurity and run time estimates are all kept by microthread. A program whose phases alternate gets one step for each task |
| The order depends only on the plan, and the log has the number of calls | The fused task is then what a replay, an audit and an active backup repeat. Its record omits the frames and anchors that did not run |
| Waiting frames are copied, not taken | Tokens from other sites keep arriving in the graph. The commit checks that the frames that ran are unchanged |
| After a failing call, the worker runs the task again up to that call | Anchors change in place from their second call on, so a call cannot be undone. Failing the whole task would lose its work again at each new attempt to fuse |
| Only the first and the last write of an anchor reach the depth rule | The worker runs a call only if it is deeper than the anchor's last one |

## Results

    taskset -c 0-5 neap bench stencil --sites 6 --workers 1 --confine --task-ms T --duration D

**One host**, an otherwise idle AMD EPYC, with D from 0.7 to 4.8 s. Each cell has the median efficiency in percent, the range of three alternating runs, and the daemons'
microseconds for each frame. `1ce8bd79` also has other changes, so its rows with fusion off (`max_keyed_fusion_time=0s`) show the gain of fusion alone.

| | 0.1 ms | 0.3 ms | 1 ms | 10 ms |
|---|---|---|---|---|
| 6 x 1, `5efb2ba2` | 28 (24-28), 174 | 52 (50-55), 176 | 72 (71-73), 240 | 89 (87-89), 590 |
| `1ce8bd79`, fusion off | | 51 (50-52), 187 | 72 (68-72), 231 | |
| **`1ce8bd79`** | 33 (29-36), 117 | 58 (51-59), 125 | 74 (73-78), 185 | 88 (85-89), 665 |
| Also fusing 10 ms (`fused_call_time_divisor=2`) | | | | 86 (84-88), 625 |
| 2 x 3, `5efb2ba2` | 29 (26-30), 90 | 58 (54-59), 100 | 79 (78-81), 118 | 93 (92-93), 306 |
| `1ce8bd79`, fusion off | | 55 (54-56), 110 | 79 (78-80), 128 | |
| **`1ce8bd79`** | **27 (26-27)**, 88 | 60 (59-63), 80 | 81 (80-83), 92 | 91 (91-93), 334 |
| Also fusing 10 ms | | | | 92 (90-94), 276 |

By interpolation, the shortest task at 50% went from 0.27 to 0.21 ms on 6 x 1, and from 0.22 to 0.21 ms on 2 x 3. This host is faster than that of the
problem's figures. At 0.1 ms on 2 x 3 the new commit is slower, and workers idle more; the cause was not isolated. On another host, a plan gathered
all tiles of 0.05 ms on one of two sites.

| `neap run --local stencil.so -- 256 100 1000`, the same runs | `5efb2ba2` | `1ce8bd79` |
|---|---|---|
| One worker | 1.78 to 1.88 s | 0.98 to 1.10 s |
| Four workers | 1.88 to 1.95 s | 0.45 to 0.59 s |

**Fusion does not pay for the flood's long tasks.** `neap bench member --sites 4 --workers 4 --length 600 --scenario-setting tile_size=400` with office links:

| | Makespan, s | Frames fused | Messages a frame | Daemon ms a frame |
|---|---|---|---|---|
| Off | 8.3, 8.3, 9.0 | 0 | 2.8 to 3.2 | 1.3 to 1.6 |
| The default: frames under 4 ms | 8.3, 9.0, 9.1 | 1 to 2% | 3.1 to 3.3 | 1.3 to 1.7 |
| Frames under 16 ms | 8.3, 8.6, 8.7 | 65 to 74% | 2.4 to 2.7 | 1.3 to 1.5 |

A task of 32 ms also delays more urgent programs, so the limit is 4 ms. The simulated night models whole tasks, and fuses no keyed frames.

## What failed

These figures are single runs on four cores of a loaded host, where efficiencies vary by about 4 points.

- **One large task for each step.** It hides no latency: a simulated stencil of 3 ms tasks with no interior tiles took 12 to 20% longer with a distant site
  than without, against a bound of 5%. Hence the credit: each call earns 0.2 ms, idle workers spend it, and without credit a task has 2 ms.
  At first the site's own commit counted as idle time, and only 55% of 1 ms frames were fused.
- **Letting frames collect while all workers are busy.** It is kept for one worker, where it was not compared with always queueing. Two workers
  idled for 220 to 340 us a frame instead of 75, and reached 30 to 35% against 42% without fusion. They now always have a queued task, and three tasks a step.
- **Waking a worker on any CPU.** Choosing a free one, as for long tasks, took two workers from 32 to 40% with no queued task, and from 38 to 43% with one.
- **Taking only anchors with ready frames.** Once two neighbours are a step apart, they take turns for ever, and every token reaches the site. With four
  workers, one ring took 15.0 s against 10.7 s without fusion. Adding idle neighbours made it 3.2 to 5.1 s, and 2.0 instead of 4.2 s with one worker.
- **References for halos in the log** (`min_body_bytes=1024`) cut the bytes by 30%, and no CPU time.

## What stands in the way

Across sites, a border tile needs a remote halo in every step, and each interior tile needs its neighbours. So in the steady state **every tile advances one step
for each commit**, however the frames are grouped, and the tokens between a site's own tiles still pass through its daemon. The loaded host's profile at 0.05 ms
on 4 x 1, where the daemon took 185 us and the worker about 110 us beyond the kernel for each frame:

| Part | Share of the daemon | Follows |
|---|---|---|
| TLS, sockets, `epoll_wait` and receiving | About 45% | 7 messages and 107 KB for each step of 16 tiles |
| Cutting batches | 17% | Records: each tile's item, fired keys and waiting frame |
| Committing and logging | 15% | Tokens and anchors |
| The worker's ring, both ways, and planning | 15% | Tokens |

No function of Neap's own has over 2.5%. In the worker, copying a tile of 192 KiB takes about 40 us and hashing it twice 25 us. That alone exceeds a
task of 0.04 ms, and it is the price of a commit: the old value must survive a failure, and the new one needs its checksum.

| Design, not built | Estimate for each frame on that host, against about 290 us | Why not |
|---|---|---|
| The tokens within a group stay in one opaque value | 200 us | Each move, failure and deadlock report must first unpack it |
| A task runs for many steps, and exchanges previews with its neighbours while it runs | 110 to 135 us | The tasks' commits would wait for each other in a cycle. So a site must commit on previews, and keep replicated records of the tokens that it has consumed early. A preview that differs from its saved token would need a restart of the program |

Only the second removes the copy and the hashes, and by this estimate it would not reach 0.04 ms either.

## One parent with a million empty children

No change was made. `flat-bag --sites 16 --task-ms 0 --tasks 1000000` on the idle host takes 2.9 to 3.1 s at both commits: 340,000 tasks a second against a target of
1.3 million, with 80% of the core time idle. It is bound by serial steps. On the loaded host with four sites, the parent and the check of its bundles took 0.9 of 3.5 s.
The join's million slots are each a `Buffer` that is copied, encoded and decoded for its task, again for its required audit, and again if it seems overdue.
The bag sends 320 bytes a leaf. The next steps are bundles that are packed as the parent spawns and run without being expanded, and one array for a join's small tokens.
Why an earlier commit reached 570,000 was not traced.
