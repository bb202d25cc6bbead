# Verifying each run of a job, and reading runs before the end

## Problem

A job of commands was verified as one program, on two halves of the pool. Three commands of 8 s on three sites took 24 s, since one half had one site. One
irreproducible run failed the job after six whole executions, and `neap exec` then searched for it in groups. One irreproducible call failed all calls of a Python
executor. Nothing could be read before the last run had ended.

## How a run gets to a second site

| Option | Verdict |
|---|---|
| The task fails on the site that it avoids, and the retry protocol runs it elsewhere | Rejected. A retry carries all declared inputs, and a command declares its whole image: 500 MB for each run. |
| A required audit | Rejected for the same reason. It also compares only digests, and blames a site. |
| A frame has a set of excluded sites | It is the clean form, but changes the stored frame, the ready queue and both sides of a steal for one module. |
| **The task passes its next frame to the next site, and declines where it must not run** | Chosen: one function at the commit. The frame is ordinary, so inputs come from the body store, and stealing balances the load. |

The next site is the successor by id, not a random one. With three commands on three sites, random choices would put two on one site three times in four.

A module cannot see the pool, but must know whether a second site exists. So it spawns one frame for each pool size from one to four, and the commit keeps one.

Two mechanisms of the runtime take a short success for a fact about the task. An idle site is offered every long task, and one that declined it would have "finished first" and
stopped the real run, so such a result counts as a failure of the offer. It is also left out of the peak run time, from which tasks become overdue.

In a test, one frame went back and forth 25,000 times in four minutes. I blamed the idle sender for stealing it back, and a rule against that changed nothing. The cause was item affinity:
the frame did not say that it had left its creator, so its receiver sent it to the site that had its inputs.

Steals did matter for the three commands, which took 17, 25 and 25 s. A site that ended a little earlier stole from the ring, and the last frame was left with only the site that it avoids. So while a passed
frame is the oldest of its queue, its sender cannot steal there, and no other site can for 500 ms.

On an overloaded host, one of three sites was suspended as slow, and the two others could not outvote a faulty one. A site that is suspended for up to 30 s therefore counts, and the frame
circulates until it returns.

A test in which one command never ends hung in 3 of 18 runs, for two reasons. The only lifeline at the busy site belonged to the sender, which must not steal the frame; after 1 s, the frame now goes to a third site.
And the worker pool, after a few short runs, took the next command for short and queued a task behind it, where no site could steal it; a command now fills its worker. The test then passed 80 of 80 runs.

## What a single faulty site could do

The second site compares the digests, and the entry task, which deals out the runs, now runs only once. So the client checks the first site's files against the second
site's digest, and each runner checks its request against a checksum that the client computed.

The view has no CPU models. A run that meets its first site's model therefore tries one further site. A rule that insisted would make one odd machine verify the whole job.

## Early results

The catalog serves the index of a running program in the order of arrival. A cursor names a count and a hash of the batches so far, so a rollback or a failover that changes them
is detected without any stored state. A run's files and its outcome come from different sites in any order, and the client assembles them.

## Measurements

Five cores of one host with a load of 30 to 60. None of the four targets is met reliably.

| Case | Before | Now | Target |
|---|---|---|---|
| Three verified commands of 8 s on three sites | 24 s | 25.4, 19.3 and 17.3 s | 16 s |
| 1,000 commands of 100 ms on 16 workers, unverified | | 7.6 to 7.8 s, 80 to 82% | 85% |
| `Executor.map` of 1,000 calls, unverified, after the first call | 4.8 s | 1.2 to 2.4 s; 10,000 calls take 1.6 to 1.9 s | 1.05 s |
| A further submission with the same image of 500 MB | 4.8 s | 10.6 s, then 4.9 s, on a busy disk | 2 s |

The three commands do not always start on three sites at once, with or without verification. An image is read again by the client, and replicated again for each program.
