# An independent check of result blocks and the program queue

The check compared [output.md](../docs/output.md) and the queue in [scheduling.md](../docs/scheduling.md) with real site processes on **one host**, at fefb3208. Its author had not written that code, but read it to choose
the cases. Pools had 5 to 11 sites of one worker, mostly with three always-on servers that have none. The test module `large_values` emitted 64 to 360 MB, and every result was compared with values that were computed without Neap.
Copies were counted in the data directories. Each case ran once unless stated.

**No read returned a wrong value. Four defects could make a published result unreadable, and d981458b fixed them.** The queue showed none.

## Defects

| | Case | What happened | Cause |
|---|---|---|---|
| 1 | Five desktops leave at once after the publication, on links of 200 Mbit/s | They exited after 2.2 s, and 18 of 158 blocks had one copy. After a kill of that server, the read timed out. Two other drains left 24 blocks each with one copy | A leaver had to copy a block only if no other active site held it, and gave up other copies after 2 s |
| 2 | The files of two holders are damaged, and the result is read three times | The reads were right. 55 s later nothing was repaired, and the status showed no missing copy. Damage on the third holder lost the result | A holder deleted the damaged file, but kept the block's label and went on naming it |
| 3 | The three holders of an early block are killed for good, 46 s into a run of 66 s | In both of two runs, the program succeeded at 97 s, and its result could not be read | The outcome waited 30 s for copies even with no live holder, and a closing program did not start again |
| 4 | Three holders in turn return with an old disk, each once the status is healthy | The status was healthy within 2 s each time, and the result was lost | A live holder counted for 30 s without naming its blocks |

### After the fix

Each case ran once more at eafdf9dc.

| | Result |
|---|---|
| 1 | Two drains left every block with two copies or more. They took 2.8 s and 10.5 s, against 2.2 and 4.8 s before |
| 2 | The damaged files were replaced, and the result outlived damage on the third holder |
| 3 | The program started again, and succeeded at 150 s with the right output |
| 4 | The status was unhealthy for about 30 s after two of the three restarts, until the copies were replaced. The result was right |

All sites leaving, a damaged leaver, a pool that shrinks to one site and returns, and two further runs with random faults were right too. In one of those, three desktops took 20 s to leave
on links of 100 Mbit/s that the output saturated.

## What held

| Promise | Cases |
|---|---|
| A result outlives its sites | All sites killed and restarted; all leaving and returning; six desktops leaving in turn; all desktops killed after the move to the servers; all three servers replaced in turn by empty ones |
| Two copies may be lost | Two holders, or two servers, killed for good and excluded by `neap recover`; two holders frozen; two damaged; two with old disks |
| A handover needs no particular holder | One holder damaged or without its files, while the others leave |
| A reader follows the blocks | During a drain on links of 60 Mbit/s; paused for 60 s, while the blocks moved and their first holders left |
| Each value counts once | Five random rounds of kills, leaves and wiped disks during a run, verified and not |
| Blocks are deleted | After a cancellation, also on a site that was down; after `neap remove`; after the expiry |
| Upgrade | A result of 8e58cc94 was read after the upgrade, before and after a new one in blocks |
| Queued programs end | 220 plain, verified and durable programs on five sites, with `max_unqueued_program_count=2`. About 160 were queued when sites were killed and wiped, all were killed, or two left. Every output was right |
| The queue yields | Queued programs could be cancelled, `neap explain` named the queue, and a program with a deadline ended within 1.2 s |

As documented, a result is unreadable while all holders of one block are absent. In the 30 s before the move to the servers, killing all four desktops did that to 6 of 35 blocks, until they returned.

## Not checked

A kill does not drop unsynced writes, so a real power cut was not tested. Neither were full disks, zones, early reads, or verification by active backups.
