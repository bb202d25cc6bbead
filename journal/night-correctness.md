# The night's outputs

Every stored report of a full-size night says `"correct": false`, because it ran without references (W17). These smaller nights had
sequential references for all 60 forecasts, computed anew for each commit. Each had a join storm and 24 leaves, on 52 sites that shared 8 cores.

```sh
neap bench night --sites 52 --duration 60 [--verify]
```

| Commit | Verified | Outputs | Time | Crashes | Rollbacks | Suspensions | `stall_max_s` |
|---|---|---|---|---|---|---|---|
| caf1e16 | No | 60 identical | 450 s | 39 | 0 | 2 | 11 |
| caf1e16 | Yes | 60 identical | 344 s | 46 | 0 | 1 | 19 |
| 6d35aaa, before its rebase | Yes | **Timed out** | 700 s | 70 | 0 | 52 logged | |
| The same | Yes | 60 identical | 352 s | 43 | 0 | 10 | 60 |

The third run shared its cores with simulations, on a host whose load average exceeded 400. It committed tasks in each of its 30 intervals,
and 48% of all. The fourth had the same build and timeout, and far less competition. The load differed between all runs, so the times do not compare.

The 60 s stall was not reproduced. By reading, `stall_max_s` counts any gap between two commits of one site that begins at a fault, and so also a site
whose half of the pool has no run. A second run that has lost all its sites also waits up to 60 s, as documented. It is not known whether the load or the [changes to suspension](bugs/known-n30-healthy-sites-suspended.md)
and to the halves raised the number of suspensions. The night without verification was not repeated after caf1e16.
