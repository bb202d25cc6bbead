# A site refused idle thieves until its first burst was 0.9 s old

**Found by** `HotItems.RoundsEndTogetherDespiteUnequalSpeedsAndCostlyHandshakes`, which fell from 67.1% to 60.7% of efficiency, with a limit of 65%.

**Wrong guess.** The new placement of backups was suspected. Without it, the result was the same to the last digit.

**Cause.** In a large pool, a site gives no frames away for eight start latencies after a program's first burst, since a thief is about to get its own share. One slow site had a
start latency of 112 ms, and ran its last 20 tasks alone while the other 99 sites had finished their shares and were idle. That cost 260 ms in the first round. The rule is
old, and unrelated changes of timing only moved the test's seed into this case.

**Fix.** A thief that has finished a leaf has had its share, and is served unless the frame that it would get declares a write, and so may create elements.

| Simulated, 100 sites, seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Efficiency before, % | 60.7 | 68.5 | 66.7 | 66.1 | 67.5 | 67.3 | 60.9 | 66.0 | 65.1 |
| After | 69.3 | 71.1 | 68.7 | 69.4 | 69.8 | 69.9 | 70.0 | 68.5 | 71.3 |

**Test.** That test, unchanged.

**Status.** Fixed.
