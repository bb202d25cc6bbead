# leave-to-one-site-stalls-longer

**Found by** the simulation of a leave, once the fix of split-forecast-rain-only had shifted its rounds.

**Symptom.** A leave stalls a member for 1.23 s instead of at most 0.73 s, which is 1.25 transfers of the leaver's tiles. No result changes.

**Cause**, from a trace. The plan sends all tiles to the one idle site. They arrive at a third of the link's rate, probably because that
site also receives backups and the inputs of audits.

**It is older than that fix.** With `simulate_night member --sites 8 --no-churn --cell-fraction 0.69444444445 --tile-size 804 --leave-at 8`
and seeds 5 to 12, 0.4.0 exceeds the limit three times (up to 1.14 s), and the new rounds once (0.81 s). The test's one sample had met it.
No fix was tried, because it is a matter of speed.

**Test.** `MemberStall.ALeaveCostsOneTransferOfTheLeaversTiles`, with the same seed and limit, is expected to fail. Its one sample was 1.23,
0.67 and then 1.04 s after unrelated changes, so any change of timing can make it pass again.

**Status.** Open.
