# Without verification, audits miss most rare wrong results (N2)

**Found by** reading docs/audits.md at 7f9a980.

**Symptom.** One site gets one task of an unverified program wrong. In 9 of 10 simulated runs the program succeeds with a wrong output.

**Cause.** Audits repeat the first tasks of each site, and 1% of the others.

**No fix is possible** without a second run of every task: a single wrong result is well-formed, and has a valid checksum. `--verify` is
that second run. It doubles the task time, and is the default for forecasts.

**Status.** Open.

**Test.** `Audit.FindsASingleWrongResultByDefault` is an expected failure. `Audit.SingleWrongResultIsRecomputedWithoutAQuarantine` has the
same fault, audits every task, and passes.
