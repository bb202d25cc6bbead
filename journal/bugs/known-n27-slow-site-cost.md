# N27: a slow site can cost over 10%

**Found by** the simulated sweep in [retries.md](../retries.md#between-full-speed-and-a-third).

**Symptom.** A program has two tasks of 800 ms between barriers. A third site at half speed made it take 1.94 and 1.14 times as long as
on two sites in two of nine seeds, and at most 1.05 times in the others. The output is right.

**Cause**, not confirmed. Two frames are no burst, so one fast site runs both while the other idles.

On real sites at 2ae7e4a, a slow fourth site made a program of chains take 9.0 s instead of 8.0 s, in one run on an idle host. See [the offer backoff](offer-backoff-hides-slow-site.md).

**Status.** Open. It is a matter of scheduling speed, and no fix was tried.

**Workaround.** Remove the site.

**Test.** `KnownBug.SlowSiteCostsUnderATenthWithTwoTasksBetweenBarriers`, expected to fail. It takes the worst of 90 seeds.
