# Two rounds between exchanges of halos

## The problem

A tile's task ran one round, and then waited for its neighbours' halos. In the [full night](full-night-with-both-designs.md) the three largest forecasts had 45% of the task time and 44% of the tasks. The largest
needs about 3,400 rounds, each with a task of about 19 ms and a token's delay. It has 26% of the work, which is 440 cores of the full pool, and about 880 active tiles. So it keeps pace only while its tiles compute
half of the time, and never catches up after a stall. In the eighth on **separate machines**, the nine largest forecasts ended after 249 to 272 s, and half of all forecasts by 190 s.

A task also has costs that do not depend on its length: about 4.4 messages, 1.5 ms of its daemon, and the checksums of two states and the bed.

The length of a round is part of the output, so it cannot change. The number of rounds in a task can.

## The design

With `rounds_per_exchange = 2`, a tile receives halos of 34 cells instead of 17, and its task runs a *superstep* of two rounds.

- **The first round also advances the inner half of the halos** (`ComputedHalos`), and rounds their discharges as their owner does. It counts volumes, gauges and arrivals only for the tile's own cells, as before.
- **The time steps allow exactly two.** Round r is planned from the depths of round r - 4, so both rounds of superstep s need only superstep s - 2. With four rounds the coordinator would be a barrier.
- **The wet box of a computed halo comes from its 17 valid cells.** The other cells of their last block have stale values. Testing whole blocks would have made the stored columns, and so the task's
  checksum, depend on the division among threads.
- **The middle state is scratch memory.** Running the second round in place would save a pass, but the ranges of a parallel loop would overwrite each other's rows.

## What it costs

| Counted, for an inner tile of 800 x 703 cells | One round | Two rounds |
|---|---|---|
| Repeated updates beside the tile, which are whole blocks | 4.0% | 6.1% |
| Above and below it | 2.4% | 4.8% |
| Tasks, exchanges and checksums | 1 | 0.5 |

On **one host** (Intel), with 3 x 3 such tiles under storms and one worker, the samples outside the stepping kernel were 22.7% of the kernel's with one round, and 21.3% with two. Hashing fell from 4.6 to 2.7%, and the
computed halos added 0.7. The kernel has 3% more updates there by the count. Its measured time rose by 8% in that one pair of runs, on different cores of a loaded host. So the workers lose at least 2%.

## What it gains

**Simulated**, one run each, with the options of [fast cores](night-waiting.md#fast-cores-make-large-members-late) and seed 61:

| Two rounds for | Makespan | Daemons | Sent |
|---|---|---|---|
| No forecast | 230.1 s | 2,443 s | 240 GB |
| The three largest | 227.4 s | 2,258 s | 245 GB |
| The twelve largest | 227.0 s | 2,113 s | 239 GB |

Equal designs differ by up to 3%. That simulation keeps 89% of the workers busy and awaits no token before the drain, so it cannot show a shorter critical path.

An eighth of the night on **separate machines** (26 of eight cores), one run each on the same machines. All 60 digests of both were equal.

| Two rounds for | The nine largest forecasts | All |
|---|---|---|
| Makespan; limit | 335.5 s; 184 s | **322.2 s**; 188 s |
| Efficiency | 30.6% | 32.3% |
| For each sequential second: tasks; messages; bytes | 42; 261; 7.4 MB | 29; 202; 7.0 MB |
| The same: CPU time of workers; daemons; kernel | 1.272; 0.109; 0.111 | 1.250; 0.094; 0.104 |
| Idle cores | 6.2% | 3.6% |

The run with one round everywhere was not made on those machines. On faster ones an hour earlier it had 86 tasks, 398 messages, and CPU times of 1.309, 0.141 and 0.125.

**Wrong guess: only members that span sites gain, and the workers lose 2%.** On those machines the workers' time fell, probably because each task also costs them interrupts and cold caches. The idle time fell with the number of
tasks ([worker-cycles.md](worker-cycles.md)). So every tile of the default size in a batch now runs two rounds. A lone forecast has smaller tiles, which would repeat up to 10% more. It keeps one round, and was not measured with two.

## Members of one tile

Such a member needs no halo and no coordinator, and runs as many rounds as fill its task. It used to decide after each round whether to go on, so no round knew that it was the last. The states were then hashed cold at
the end, and every second task copied its state into the item. It now takes the number of rounds from the cost of the previous one.

| One host, 1,150 x 1,100 cells under storms, one run each at the same time | CPU time | Tasks |
|---|---|---|
| The sequential program, less its halos | 12.6 s | |
| The default tiles of a lone forecast | 15.7 s | 2,637 |
| One tile, with `task_ms = 60` | 13.4 s | 121 |

Of the remaining 6%, 4 points are the halo between its two strips, which the sequential program also computes but does not count. One round of the night's smallest members is longer than `task_ms`, so a batch gives
its whole members tasks of six times that, or two to three rounds. That factor was not measured by itself.

## With the scheduler's changes, and a mistake

[Ordering and preemption](night-order.md) landed in the same hour, with one tile for the smallest members. They removed most parallel loops and much of the idle time that longer tasks had saved above. Two more eighths ran on the same
**separate machines**, once each. The second adds two rounds for all tiles, several for whole members, and the two small changes of [worker-cycles.md](worker-cycles.md).

| | Two rounds for the nine largest | And for all others |
|---|---|---|
| Makespan; efficiency | 335.5 s; 33.9% | 333.3 s; 33.1% |
| For each sequential second: tasks; messages; CPU time of workers | 30; 161; 1.204 | 23; 166; 1.243 |
| System time of all machines | 3,787 s | 4,307 s |
| Task time of forecasts 1 to 9, whose tiling is the same | 25,610 s | 25,240 s |
| 10 to 28, with tall tiles | 9,687 s | 10,206 s |
| 29 to 43, with one tile of over 1.5 million cells | 3,242 s | 3,476 s |
| 44 to 60, with a smaller one | 2,667 s | 2,382 s |

**So the makespan was level, and the efficiency slightly lower.** The last three rows showed a mistake. The middle state of a task has room for 22 bytes a cell, and glibc maps a block of 32 MiB or more anew each time, whatever its threshold.
So the larger whole members, and probably the tallest tiles, faulted their scratch memory in with every task. My profiles had all used smaller tiles. A worker now keeps blocks of up to 64 MiB in its heap. On one host, a run with
2.1 million cells then had 36,000 page faults instead of 88,000.

The whole members below that size took 11% less time. The comparison was not repeated after the fix, so it is not known whether two rounds pay for the tall tiles under the new scheduler. `rounds_per_exchange = 1` undoes them.

## Checks

The flood's cluster tests of tiling, inputs, split forecasts, cycles and warm starts passed with two rounds forced for every scenario. They compare each file with the sequential program's. The tests of races, of divided
tasks and of replays now run with both values.
