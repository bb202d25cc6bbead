# Three stalls that were seen once each

N24. None was reproduced, so each cause is a guess.

| Stall | Probable cause |
|---|---|
| A ready frame waited 33 s in fault seed 144001046 | [Placement ignored occupied workers](long-task-blocks-other-stencil.md), which gave stalls of 30 to 33 s. That is fixed, and CI runs the seed. |
| A stencil of 280 tasks took up to 160 s during faults | The same, or a [task that kept its pins](suspended-task-blocks-named-item.md) while it waited for a worker. |
| A simulated night's largest member stood still from 15 s | The simulator's model, which has been changed; see [placement.md](../placement.md). |

No bound in seconds can exist: a frame waits for a worker, and every worker may run a task of any length. It now leaves a site
about 6 s after long tasks have blocked all of its workers.

**Test.** Those of the two linked bugs.
