# N30: healthy sites are suspended

**Found by** the night benchmarks of 0.3.0; see [retries.md](retries.md#starved-sites).

| Part | Outcome |
|---|---|
| Simultaneous decisions could suspend over a third of the pool for slowness | Fixed. Each site decided alone; the voters now enforce the limit when they edit the view. |
| One to three sites with no injected fault were suspended in five of six nights | Those reasons were not recorded. Where one was, the site had really been four or more times slower, and a suspension is then intended. Slowness is now judged by [samples drawn by run time](bug-verified-forecast-stays-on-throttled-site.md), and [a module's load time](bug-slow-module-load-suspends-pool.md) no longer counts. The nights were not run again. |
| The speed estimates of slow sites jumped back | Not traced. It affects only the size of a site's part of a stencil; see [N27](bug-known-n27-slow-site-cost.md). |

A suspension loses no data, and the first lasts 15 s.

**Tests.** `SlowSite.KeepsWorkingIfMostSitesBecomeSlowAtOnce` and `SlowSite.IsNotInferredFromShortBursts`.
