# The backoff of offers hides a slow site

**Found by** an independent check at 2ae7e4a: chains of 37 ms tasks took 8.0 s on three sites, and 9.0 s with a fourth at a tenth of the speed.

**Method.** Every task, retry and audit was logged on real sites, on a loaded host. No run waited for an audit on the slow site.
With 37 ms tasks, that site stopped working within 2.1 s in 29 runs of 29. With 25 ms tasks, it kept a chain for 5 to 8 s in four runs of five.
In one, that chain ended 0.9 s after the others. The reported run itself has no trace, so this cause is inferred for it.

**Cause.** After a task that it offered ends locally, a site offers no task younger than 250 ms for a second. A slow task of up to about 300 ms
then ends before its retry, which counted as one more needless offer. So the backoff never ended, and no task was overdue.

**Fix.** A task that started during the backoff does not extend it. A site with wasted time ignores the backoff, except in a large pool.
In simulated chains of 30 ms tasks, the worst of eight seeds fell from 1.85 to 1.10 times the ideal time.

**What failed.** The first rule alone did not help on real sites, since a throttled site runs some tasks at full speed. With both, it stopped
working within 3 s in four runs of five. In the fifth, retries kept its chain from falling behind.

**Other costs in the traces**, which are not changed:

- In one run of 29, an audit of a 2 s task of the previous program held a fast site's only worker. Dropping it could miss a wrong output.
- Nine tasks of 2 s and their three audits fill three workers exactly. One delayed task can then add a round, with or without a slow site.

**Cost.** At most one more round of offers a second from a healthy site, and more while a site has wasted time.

**Tests.** `SlowSite.IsFoundAlthoughItsTasksEndSoonAfterADelayedOffer` and `SlowSite.IsFoundAlthoughItsFastTasksMakeNeedlessOffers`.
