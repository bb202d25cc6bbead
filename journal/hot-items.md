# Hot items: frames go to the item, and run there in batches

## Problem

A commutative write moved its item to the writer, so a contended item crossed the network once for each change. An
`update` stayed at the owner, but each one pinned the item, crossed the worker ring and copied the body twice.

## Measurements

Simulated: office links, tasks of 100 us, one array of 32 KiB, as many sites as writers, and 20 changes by each writer,
which waits for each. The figures are changes a second over the whole program, start included. One core applies 10,000.

| Writers | 75 | 150 | 300 | 600 |
|---|---|---|---|---|
| Ownership always migrates | 246 | 228 | 288 | 225 |
| Undeclared commutative write, sent to the owner | 1,586 | 1,658 | 2,485 | 2,147 |
| `update`, in batches | 5,361 | 7,037 | 8,323 | 8,984 |
| `accumulate` | 7,465 | 15,959 | 23,454 | 38,772 |
| `write_range` | 7,430 | 14,332 | 23,764 | 38,516 |

    dataflow_simulation_test --gtest_also_run_disabled_tests --gtest_filter='*Sweep*'

With 300 writers on 16 sites, `update` and a declared commutative write both reach 8,594, and an undeclared one 6,308.
With 64 arrays created on one site, thieves take arrays together with their queued updates, and 16 sites reach 29,336.
The simulator charges nothing for the ring or for copies, so the table does not show the gain of batching by itself.

On one host, three alternating runs each:

| | Before | After |
|---|---|---|
| 30,000 updates of one array with `--local`, one worker (mostly batching alone) | 0.16 to 0.17 s | 0.12 to 0.16 s |
| `hot-items --sites 4 --task-ms 0 --tasks 12000 --round-tasks 256 --variant update` | 1.29 to 1.97 s | 0.94 to 1.08 s |
| The same with `--variant write` | 2.57 to 2.96 s | 0.93 to 1.00 s |

These include the changes of [task-cost.md](task-cost.md).

## Decisions

- **A batch succeeds or fails as a whole.** Its calls change one copy of the body in place, so ending a batch at a call
  that touches another item would need an undo copy for each call. Instead the batch fails, the batch size of the
  microthread returns to 1, and it doubles with each success. An error or a crash then happens in a frame that runs
  alone. When one update in 23 reads a second item, throughput falls from 8,594 to 4,044.
- **An undeclared write moves only if its microthread has been measured as short**, because the frame starts again at
  the owner and holds the item throughout. Each site therefore fetches the item about once. With one writer for each
  site that cost dominates, and the second row is a miss: it falls from 300 to 600 writers.
- A frame that declares a second write still moves its items. That is how the first row is measured.

## Failures and bugs

- The first version converted only the undeclared writes requested after the measurement. Those that already waited
  each fetched the item: 216 migrations and 3,832 changes a second. Converting them too gave 55 and 6,393.
- A version of the workload that started its writers as joins reached 11,661 accumulations a second, with 3 messages
  each, against 57,088 and 0.12 with spawned writers. Joins run before thieves can take them, so the writers most likely
  stayed on one site and every change was stolen. [other-shapes.md](other-shapes.md) has the fix.
- The worker and the memory layer each defined a different class `neap::DeltaSet`, which violates the one-definition
  rule. The worker's is now `TaskDeltas`. They stay apart, and share only the operators: one keeps exact ranges for the
  depth rule, and the other merges sets by depth.
