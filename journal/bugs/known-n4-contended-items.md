# Tasks that contend for a few items run slowly

N4. **Found by** the independent test of histories at 7f9a980: `random_program 7 30 200` with `--durable` ran 14 to 76 tasks a second on six sites.

**Reruns.** In the simulator, with 4 ms round trips, 0.4.0 discarded 2,804 runs for 14,315 tasks and took 230 s. After the
[fix of the livelock](private-contention-livelock.md) it discards 142, has 2 timeouts, and takes 148 s. So no livelock or starvation
is left, and reruns do not explain the rate. The original check still fails on a loaded host: 99 tasks a second, unfinished after 120 s.

**Cause** (by reading). Nearly each task moves an item or changes its permission, and each such step is several messages, each of which is saved on
two sites before it is sent. An owner serves requests in order of arrival, so it seldom runs two local tasks for one move. Changing that is tuning.

**Workaround.** Use `update` or accumulations, which do not move the item.

**Status.** Open.

**Test.** `Transactions.ContendedPrivateItemsCauseFewRerunsAndTimeouts` bounds the reruns. `ContendedPrivateItemsRunAtATenthOfTheWorkersRate`
is an expected failure.
