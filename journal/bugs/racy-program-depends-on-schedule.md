# A racy program can pass on one machine and fail on a cluster

N38. **Found by** the fault simulation and by reading. No part gives a wrong answer: all runs that succeed agree.

| Part | Outcome |
|---|---|
| Unordered accesses of different depths pass if the shallower runs first, and so does an early free of an anchor | No fix. Depths cannot tell such a pair from an ordered one. To fail always, each frame would carry its ancestry, and each item all earlier accesses, which grow without bound. To pass always, no frame could start before all shallower ones in the pool had ended. `--check` keeps those records on one machine. |
| Two range writes of equal depth pass | Only if a deeper write has replaced one before they met, so no task has seen either, and the output is the same in both orders. |
| Over 2,097,152 ranges of one item cause a false race | The marks must fit in a record, so they are merged. The error used to accuse two microthreads; it now names the limit. |

**Test.** `RecordSize.ScatteredReadsLeaveBoundedMarksThatStillDetectARace` checks the new error. `racy_accesses` in the fault simulation
demands a failure whenever the order matters.
