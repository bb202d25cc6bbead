# Required audits queued on one site

**Found by** `SlowSite.CostsUnderATenthOfTheRunTime`, and by an independent check on real sites at 768fd30.

**Symptom.** Nine tasks of 2 s took 10.1 s on three sites, and 12.0 s with a slow fourth. Tasks and audits need 8 s.

**Causes**, from traces of the simulation, and their fixes:

| Cause | Fix |
|---|---|
| Shards with the same backup sent it all their audits, and two idle sites ran the same one | A long audit is offered to the origin's three successors. The first to start it accepts it, and the others drop it |
| The slow site held an audit | A site that is slower than the origin runs it without accepting it. Audits of much longer tasks go last |
| A retry needed a second audit of its server | The server's own audit of that kind answers for it |
| The slow site ended its task just before the retry, and then needed an audit | It waits for the retry |
| An audit took the worker that a retry had reserved | The retry preempts it |
| A task of 1 ms preempted a half-finished audit | The frame waits for a sixteenth of the audit's age, in which it may be stolen |
| An audit with large inputs delayed a chain on the backup, beside idle sites | The shard first asks three sites for an idle worker |

A cancelled audit was also reported as a failed run, three of which end a required audit. It now gets no answer.

**Result.** 16 seeds, each with 8 slow sites at 1/2 to 1/10 of the speed:

| Design | Three sites | Runs with a slow fourth that take 10 s or more |
|---|---|---|
| Before | 8.1 to 10.2 s | Most, up to 12.2 s |
| Successors and acceptances, with further offers only from an empty shard | 8.2 s | About a third |
| Offers from the start, and delayed preemption | 8.2 s | All at 1/4, and 8 at 1/10 |
| All fixes | 8.2 s | 1 of 128; the others take at most 8.3 s |

In that run, the only site that could audit an idle one had accepted the retry. So a slow site can still cost a program one task's time.
The check on real sites passed twice: 7.4 and 7.7 s on three sites, and 7.0 and 7.5 s with the slow fourth.

**What failed.** Sending each audit to its origin's successor, with no acceptance, made 8 cases fail instead of 2.

**Cost.** Three new messages, and up to two more connections for a site with tasks of over 200 ms.

**Test.** `SlowSite.CostsUnderATenthOfASinglePhaseOfSeconds` and `Shapes.AFewChainsOfLongTasksSpreadAtOnce` fail without the fix.
