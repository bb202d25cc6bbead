# The history says why a night was slow

## Problem

An operator who opened the dashboard after a night saw no program's start, core time or waits, no machine's work, and no chart. The chart was
in the memory of the site that served the page, and began with the first request. The sites' counters are lost when the desktops leave in the morning.

## Where to keep it

These options were weighed, not built.

| Option | Verdict |
|---|---|
| The site that serves the page polls the status, and writes a file | Nothing is kept without `--http`, and `neap history` cannot read it |
| Each site keeps a named item | No centre, but a reader gets 420 items, and they are among the users' names |
| The shard with the events of sites polls all sites | It does not know whether a program runs, so an idle pool would write all day. A leaver's last interval is lost. |
| Each site that has worked reports to that shard | Chosen. An idle pool sends nothing, and a leaver reports at once. |

The report interval is 100 ms for each site, and at least 5 s, so the shard gets at most about ten small writes a second, besides one for each leave. A site's
records are by the hour and the pool's by 10 s, since a series for each site would be 3.6 million records a day at 420 sites.

An idle site reports nothing, so the reader derives its time without frames from its joins and leaves. It counts only the intervals in
which some site worked. Otherwise the idle day would hide the night.

Work is the time for which workers *had* a task, not the run time of committed tasks. That is counted at a task's end, so a long one would be a
spike above the pool's cores. Parallel loops are still counted at the end of their task.

A program's start and stalls need no message: they follow from the progress reports that its catalog shard gets anyway. A stall is a gap
between two reports that exceeds the run time that the second adds by 6 s. It does not say what the program waited for; the sites' idle causes do.

## "Late" was no bound

In three of nine trials, a forecast that was "at least N late" ended early, once after "29 min late". The early end of the range assumed that a program keeps its cores
while the pool is under 60% busy. A verified forecast used half of the pool, so one that had a few cores beside it never got more.

- `late` now needs the program to miss its deadline with *all* the present cores and 1 / 1.5 of its predicted work. The factor is the one that the
  late end of the range already had. Earlier deadlines count only while they fill the pool. A program that is merely expected to be late is `at risk`,
  and still raises `neap_program_late`.
- The range of a program now reaches from the time at which it and its predecessors would end on their cores and the idle ones, to that at which they would end if it lost
  all its cores to them. Two forecasts had ended 20 and 39 s after their ranges, probably for that reason.

The cost is that `late` comes later: a lone program on a full pool needs 58% more than its remaining time, where 5% sufficed.

One trial followed, on one host with four one-worker sites on three cores: verified forecasts of 8, 8 and 16 members, with deadlines in 50, 55 and 130 s, sampled every second.
No forecast was falsely `late`, and the lower bound held in all 201 samples. **The range still missed:** the second forecast ended up to 10 s after it, in 38 of
its 67 samples, and the third once 0.3 s before. The second had a mean of 2.1 cores, though it had the earliest deadline for most of that time. The estimate assumes that it gets all four.
The cause was not traced; one of its two runs may have lagged, and the history shows only their sum. The range was not widened to fit this one trial.

## The other faults of the trial

| Fault | Fix |
|---|---|
| Repeated refusals buried the running forecasts, and a corrected one stayed red | Only the last reported failure of a name is listed, until the name is submitted again. A failed `collect` stays listed after a successful one, of which the history does not learn. |
| The header did not say whether data was safe while a program was late | It always does |
| The filter "late" found "latest", and no late forecast | The event says "succeeded late", and whole words take precedence |
| A suspended site was drawn as idle | It has a colour and a shape, and is not counted as active |
| Without a quorum the page faded at each refresh, and any refresh deselected text | A slow response dims it only outside an outage. Tables are updated node by node. |
