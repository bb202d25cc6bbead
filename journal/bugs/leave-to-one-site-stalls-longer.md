# leave-to-one-site-stalls-longer

**Found by** the simulation of a leave, once the fix of split-forecast-rain-only had shifted its rounds.

**Symptom.** A leave can stall a member for up to 1.23 s instead of at most 0.73 s, which is 1.25 transfers of the leaver's tiles. No result changes.

**Cause**, from traces. The tiles share their links with the replication of the leaver's loans, with catch-ups and with the inputs of audits.
[One needless flush](leaver-flushes-departing-tiles.md) is removed. Ordering the rest was not tried, because it is a matter of speed.

**It is no regression.** The test had one sample, which happened to meet the limit. These are seeds 1 to 24 of
`simulate_night member --sites 8 --no-churn --cell-fraction 0.69444444445 --tile-size 804 --leave-at 8 --run-timeout 11`:

| Version | Median | Longest | Over the limit |
|---|---|---|---|
| 0.4.0 | 0.66 s | 1.14 s | 8 |
| Without that flush | 0.61 s | 1.10 s | 4, and one at it |

**Test.** `MemberStall.ALeaveCostsOneTransferOfTheLeaversTiles` applies the same limit to the longest stall of nine seeds, and is expected to fail. Their
median must be under two transfers. The limit itself did not hold reliably for the median of 15, which was 0.64 s and then 0.74 s.

With the [transfer scheduler](../transfer-scheduler.md), the first nine seeds stall for 0.45 to 0.72 s, and the twelfth for 0.81 s. The test therefore tries
further seeds, up to 48, until one exceeds the limit.

**Status.** Open.
