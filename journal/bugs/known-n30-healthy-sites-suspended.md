# N30: healthy sites are suspended

**Found by** the real nights before release 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Over a third of the pool is suspended | Each site decided by its own view, and overdue audits had no limit | The view refuses a suspension for slowness beyond the limit | `SlowSite.KeepsWorkingIfMostSitesBecomeSlowAtOnce` |
| "Its tasks take 5 times as long" on a healthy site | Six audits in a row were of consecutive tasks, so one burst delayed them all | [Speed samples](verified-forecast-stays-on-throttled-site.md) are at least 100 ms apart | `SlowSite.IsNotInferredFromShortBursts` |
| "Had not ended after 60 ms, and took 0 ms" | By reading, a task's wait for a busy worker counted as waste | It no longer does | None |
| A slow site's speed estimate returns to 1 | `PreemptionFilter` excused delays with the CPU time that the daemon had used while the workers were idle | A new window starts after 2 s without a task | `PreemptionFilter.AThrottledSiteIsStillSlowAfterAnIdlePeriod` |

These causes were shown in the simulator or read from the code. No night on separate machines has been run since.
The speed that plans use still doubles each minute without anchors, so that a repaired site gets work again.

**Status.** Open. A site with a good record now [tolerates 3 s of slowness](../repetition-service.md#healthy-sites), and one without does not. Before that, equal sites of an overloaded host were suspended 52 times in a [night](../night-correctness.md) of 52 sites on 8 cores that other tests
also used. Samples that are drawn by run time find a preempted site sooner than before.
