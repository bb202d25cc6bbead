# Tasks that contend for a few items run slowly

N4. **Found by** the independent test of histories at 7f9a980: `random_program 7 30 200` with `--durable` ran 14 to 76 tasks a second on six sites.

**Reruns.** In the simulator, with 4 ms round trips, 0.4.0 discarded 2,804 runs for 14,315 tasks and took 230 s. After the
[fix of the livelock](private-contention-livelock.md) it discards 142, has 2 timeouts, and takes 148 s. So no livelock or starvation
is left, and reruns do not explain the rate. The original check still fails on a loaded host: 99 tasks a second, unfinished after 120 s.

**Cause** (by reading). Nearly each task moves an item or changes its permission, and each such step is several messages, each of which is saved on
two sites before it is sent. An owner serves requests in order of arrival, so it seldom runs two local tasks for one move. Changing that is tuning.

That was half of it. The round's barrier also read 200 items, one round trip after another.

**Status.** Fixed in 0.8.0, by referrals and by reading ahead: see [contended-items.md](../contended-items.md). The original check takes 7.4 s instead of 63 s.

**Test.** `Transactions.ContendedPrivateItemsCauseFewRerunsAndTimeouts` bounds the reruns, and `ContendedPrivateItemsRunAtATenthOfTheWorkersRate` the time.
