# The output of a site that was later quarantined is served (N2)

**Found by** reading docs/audits.md at 7f9a980.

**Symptom.** `neap result` printed the output of an ended program with exit code 0, although one of its sites had since been quarantined.

**Cause.** The coordinator forgot the sites of an attempt at its end.

**Fix.** The record keeps the sites of an unverified output, and reads fail with `kLost` while one of them is quarantined. So do reads of
an output that a late audit has found wrong. That verdict did not reach the third copy of the result, so a recovery served the output
again; it now causes a new copy.

**Rejected.** Refusing such an output for good. One quarantine would destroy a month of results, nearly all of them right, and a durable
program cannot be run again. So `neap readmit` ends the refusal.

**What failed.** The first attempt was undone, since the fault simulation read every output. It now accepts a refusal only of an
unverified output, and only if its own record shows that a quarantined site ran a task of the program.

**Cost.** 8 bytes for each site in a result's record. Results of earlier releases have no sites, and are served as before. A verdict
reaches the third copy only after it is acknowledged.

**Test.** `test_output_of_a_quarantined_site_is_not_served`, `Audit.OnlyUnverifiedOutputsOfAQuarantinedSiteAreRefused`,
`Audit.OutputIsRefusedAfterALateVerdictAgainstIt` and `ThirdCopy.OutputStaysRefusedAfterALateVerdict`.

The rest of N2 is rare-wrong-result-escapes-audits.md.
