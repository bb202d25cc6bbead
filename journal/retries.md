# Failed and overdue tasks

## Problem

Three faults were reproduced on four real sites of one host. A site whose workers were killed failed a program in 2 s, since all
five runs of a task were on that site. A fourth site at a tenth of the speed made programs two to three times slower than three
sites. A stopped worker blocked a program for ever.

## Moving the run, not the frame

| Option | Verdict |
|---|---|
| Move the frame to another shard, with a failure count in its record | Not built. It changes a stored record, and updates, keyed frames and replays each move differently or not at all. It also has to stop the first run on a guess, which starves a long task. |
| Copy the frame, and deduplicate its effects | Not built. Two shards would commit, and each token, delta and write would need a tombstone. |
| Send the inputs, and commit the result at home | Chosen. One transaction commits, so effects count once by construction. One `Executor` decorator covers frames, batches, fused tasks and replays. |

Its price is that a tile crosses the link twice. Suspension ends that after three tasks, and the planner then moves the tiles as
it does for any site without cores. Only a replay keeps paying.

All errors are retried, not only kills: under an address-space limit, a worker reported "initialization crashed with SIGABRT" and
"exited with status 127", which look like the module's fault. Three sites confirm such an error. Kills take eight, because with a
tenth of the sites broken, three would blame a healthy program for one in 100 of their tasks.

## When a task is overdue

A slow site cannot tell: its own history says that its tasks are long. A worker's share of CPU time would miss a slow clock. So the
origin only reports the task's age, and the receiver judges by its own run times. Offers stay at the receiver, so a site that
runs out of frames starts at once. With nine equal tasks on three sites, a delay of 0.3 tasks would already cost 10%.

Ordinary tasks pay no copy and no clock read: a timer lists the running tasks each 20 ms.

## Short tasks

The first guess was that overdue tasks would find every slow site. They miss tasks under the poll interval. Audits already run
one task on two sites, so their two run times are a free speed sample. Waiting for 1% samples was too slow, so a slow sample now
causes the next task to be audited. Six in a row go to the planner's speed estimator.

Simulated run time with a slow fourth site, relative to three sites, for the first two choices of the slow site. The first column
predates the planner.

| Program | Slowdown | Overdue tasks | And 4 slow audits | And audits in a row |
|---|---|---|---|---|
| 9 tasks of 2 s | 10 | 1.02, 1.19 | 1.02, 1.02 | 1.00, 1.02 |
| 100 phases of 6 x 100 ms | 10 | 1.02, 1.02 | 1.02, 1.02 | 1.02, 1.02 |
| 1,000 phases of 6 x 10 ms | 10 | 1.07, 1.07 | 1.07, 1.07 | 1.07, 1.07 |
| The same | 3 | 1.52, 1.37 | 1.52, 1.37 | **1.52**, 1.02 |
| Phases of 30 x 1 ms | 10 | 2.20, 2.10 | 1.15, 1.12 | 1.06, 1.03 |
| The same | 3 | 1.59, 1.44 | 1.58, 1.43 | 1.04, 1.04 |
| 12 chains of 20 x 100 ms | 10 | 1.00, 1.00 | 0.99, 1.00 | 1.02, 1.00 |
| 12 chains of 2,000 x 2 ms | 10 | 2.68, 2.63 | 1.26, 1.05 | 1.03, 1.01 |
| The same | 3 | 1.10, 1.17 | 1.12, 1.12 | 0.91, 0.91 |

One miss remained (see "Three times slower" below), in which the site was never suspended; a slowdown of 4 gives 1.19 there.
Suspending every site that is three times slower would close it, but
would discard old desktops that the planner can use. The right fix is that steals and bursts take a site's speed into account.

## Real processes

On one host whose 32 cores had a load of 60 to 90, with a fourth site whose workers ran a tenth of the time:

| Program | Three sites | With the slow fourth |
|---|---|---|
| 12 chains of 20 tasks, two runs | 9.9, 11.4 s | 9.4, 9.7 s |
| 9 long tasks, two runs | 7.6, 9.5 s | 8.4, 10.5 s: both just over 10% |
| The same, five alternating runs | 15.0, 11.6, 6.2, 17.0, 15.3 s | 9.4, 10.8, 12.1, 12.4, 10.2 s |

The baseline varies by a factor of 2.7, so these runs neither show nor refute the 10% bound. That needs an idle machine. The cost
of the polls in a night has not been measured either.

In the fault simulation, one of 900 seeds reported a write twice. The history recorder had keyed retries by frame id, which two
programs can share.

Offers prefer the sites of the task's attempt, and the program's first site is one of them for every task. In a simulated join
storm of 420 sites, one site was sent 746 retry messages, and the busiest received 4,218 messages of all kinds instead of 3,533.
A task's first offers now prefer such sites only among 64 random ones, which gives 3,655. Later offers still prefer any of them,
so a large pool that runs tasks of over 250 ms keeps this hot spot; that was not measured.

## The memory cap

`RLIMIT_AS` would count a worker's sparse arenas of over 300 GiB, and any resource limit applies to one process, of which a site
can have over 64. A cgroup needs delegation. So the site polls `/proc`, at an interval that shrinks with the free part of the cap.
If tasks exceed the cap only together, the second largest is requeued and fewer run at once. Failing the largest would send it to
sites that are as full, and blame a program that fits.

## The stalled site that was never suspended

In seed 551002454, each task of a site with stalled workers completed elsewhere only after 10 s. The guess was that no site accepted
its early offers. The trace showed none: the site's only worker was stalled in an *audit*, of which it had a backlog, and its own frame
was not yet a task. Between two audits, that frame was retried within 60 ms, which the 1% decay forgot in the next 10 s.

So an audit is now overdue too, gives up its worker, and counts as a wasted run. Its task has succeeded elsewhere by definition.

## Three times slower

Simulated, 1,000 phases of 6 x 10 ms, with site 0 slow, relative to three sites:

| Change | Slowdown 3 | Slowdown 4 |
|---|---|---|
| None | 1.52 | 1.19 |
| The auditor counts as available if it was idle during the slow run, and not only at its end, when the next phase has begun | 1.14 | 1.19 |
| And a site's tasks 1, 2, 4 to 32 are audited | under 1.1 | under 1.1 |

Auditing the first tasks of any length failed: 100 phases of 6 x 100 ms went from 1.02 to as much as 1.18, presumably because each audit
holds a worker across a barrier. Such tasks become overdue anyway, so only those of 1 to 50 ms count. A slowdown under 2.5 still goes unnoticed
by bursts and steals. At a slowdown of 2, 2 of 14 cases miss the bound: that program takes 1.54, and 9 tasks of 2 s take 1.33. A lower threshold was
not tried, since a machine whose hardware threads are all busy is that slow too.

## Between full speed and a third

A sweep showed that those two misses were a small part. It had 18 simulated programs, six slowdowns from 1.15 to 3, and three choices of the
slow site. Any program that hardly needs the added site ran at that site's speed. Bursts ignored speeds, and the cost model learned one only
from a moved anchor.

| Cases that cost 10% or more | Before | After |
|---|---|---|
| The 324 on which the change was tuned | 76, at worst 2.39 | 7, at worst 1.15 |
| 144 of eight further programs, run once afterwards | 60, at worst 2.36 | 10, at worst 1.95 |

Of these 17, four are chains at a slowdown of 1.15, which is below a plan's noise threshold. Five are programs of 6 to 20 s, and the time to
find the site. Eight are phases of 2 x 800 ms on three sites, and **not fixed**. Two frames are no burst, and one fast site runs both while the
other idles, apparently because it is not the idle one's ring neighbour. Making all sites of a tiny pool neighbours was not tried.

| Option | Result |
|---|---|
| Suspend from a lower slowdown | Rejected on paper: the pool would lose a usable desktop for up to 32 minutes. |
| Take the ratio of two sites' leaf times as their speeds | Rejected on paper: uneven tasks would look like a slow site. It only causes an audit. |
| Announce the speed from two audits, and divide bursts by earliest finish | Chosen. Phases of 3 x 50 ms at 2.4: from 2.19 to 1.02. |
| Pass frames to idle sites during a burst too | Phases of 4 x 30 ms at 1.3: from 0.78 to 1.09, since the receiver's own frame was on its way. |
| Count won retries as samples | Phases of 7 x 50 ms at 3: from 1.14 to 1.03. But a retry wins at about 0.4 whatever the speed, so a site at 0.1 escaped suspension. Removed. |
| Audit whenever a thief has less load | `kmeans` on 16 equal sites fell from 0.884 to 0.860 (six seeds). Narrowed: 0.882. |
| Give away a lone frame whose worker runs an audit | `shuffle` fell from 0.610 to 0.566. Only for tasks of 250 ms or more: 0.610. |

The miss with 9 tasks of 2 s had another cause: the slow site had finished no task, took itself for nearly idle, and stole the frame back. Once that
was refused, a site stole a frame and accepted a retry in the same instant, which cost 1.23.

On equal sites, most of the 26 programs changed by under 1%. A few pay for some audits, at worst 3% of 6 s. None of this was
measured on real processes.

## Faulty machines in a real night

[figures-before-0.8.0.md](figures-before-0.8.0.md) has the figures. The logs show:

- The sites that killed and stopped their workers were each suspended six times, for 15 to 480 s.
- The plans had measured each of the three slow sites at 0.14 or less within 25 s of its join. Their estimates later jumped back for a while, to
  between 0.4 and 1, and one then held 18 tiles. Only that one was ever suspended. The cause of the jumps was not found.
- One healthy site in each disturbed run was suspended by audits in a row that took it four or five times as long. In the power run that was
  at 238 s, before the first cut. The rounds of one of its parts had taken a steady 92 to 102 ms, and its speed by transfers was about 1, so the audited tasks
  were not typical of it. The log does not name them; the reason now gives the last one's run time. Audits no longer suspend a site that has a
  part of a spanning stencil, as this one had. The night was not repeated with that rule.

## A frame that waited 33 s

In seed 144001046, a ready frame waited 33 s on a one-worker site. By the site's log, that fits the time sharing, and is no unbounded starvation.
Stencils advance by equal numbers of rounds, and one that does not span sites is charged eight times as much. The program had just run in that
state, and its neighbour's rounds took 2.5 to 7.6 s. So the wait is bounded in the neighbours' rounds, not in seconds. A bound in seconds was not
added, since the night holds back its leading forecasts by the same weights.

## Starved sites

Healthy sites on an overloaded host were suspended. In a night of 377 s on ten sites of a host with a load of 30 to 35, that happened three
times, for 60 s in all, and the runs named had been 3 to 9 times slower than their retries. That is as intended: a starved site is a slow one.
The danger was a cascade, in which the fastest site suspends all others. Slowness now suspends a site only while under a third are suspended.
Sites decide alone, so several at once can exceed that.

## Verified programs

A run that is confined to one slow site has nobody to find its tasks overdue. Offers outside its half of the pool were rejected on paper:
a needless retry that wins would make the runs overlap, and could fail a healthy program. Instead, the first run takes the smaller half, and
a run on one site has its tasks 1, 2, 4 and so on audited. In a pool of two, the slow site is not suspended, which would only block the program.

Seed 628 cannot be fixed: of three sites, one computed wrongly, so any two agreeing runs include the slow one.

## A stopped worker that had not started

In 2 of 20 runs on one host, a site whose workers were stopped was not suspended within 25 s. Its overdue task completed elsewhere after 0.1 s, but a
worker that has not loaded its module is not interrupted. So it kept the core for the stall timeout of 10 s, while the next frame waited.
In that time the site also forgot 0.1 s of waste. A stalled worker with only cancelled tasks now ends after 0.5 s. In 40 runs, the site was then suspended within 2.5 s.
