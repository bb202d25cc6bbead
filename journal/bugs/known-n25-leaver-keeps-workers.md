# N25: a leaver's workers, and late leaves

**Found by** the night and drain benchmarks of 0.3.0.

| Part | Outcome |
|---|---|
| The slowest leaver of each night had a runnable worker for 1.6 to 5 s, although workers "stop at once" | Not reproduced, and nothing was changed. The first step of a leave closes all programs, audits and served runs, which sends SIGKILL to their workers. |
| 146 of 476 leaves on 1,000 sites, and 10 of 200 on 420, were late | A missed speed target, of 3 s plus 1.5 times the transfer time. The longest of the 200 took 32 s, and no data was lost. No promise bounds a leave's time. |
| A leave ends after 30 s at a suspend, or 5 minutes at a shutdown | The machine must stop at some time. The cluster then handles a crash. [A drain to a few servers](drain-to-few-servers-is-late.md) can exceed 5 minutes, which is open. |

**Measurement.** With 0.5.0, a worker in an endless task had stopped at the first poll, 0.05 s after SIGTERM, in four runs. In one of them the
leave took 8 s, because the voters were silent.

With three busy processes on the worker's core, its SIGKILL was pending 2 to 7 ms after SIGTERM in six runs, and it stayed runnable for 0.05 to 0.39 s.

**Probable cause of the figure.** That shows the mechanism, but not a delay of seconds. The benchmark reads the process state, and a killed process is runnable until it has unmapped
its memory, at the lowest priority. A busy event loop also handles the signal later.

**Test.** `test_leaver_stops_a_running_task_before_its_handover_ends`. It passes with 0.5.0 too.
