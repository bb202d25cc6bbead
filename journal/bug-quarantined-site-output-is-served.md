# The output of a site that was later quarantined is served (N2)

**Found by** reading docs/audits.md at 7f9a980.

**Symptom.** `neap result` prints the output of an ended program with exit code 0, although one of its sites has since been quarantined.

**Cause.** The coordinator forgets the sites of an attempt at its end.

**Fixed part.** An output that a late audit has found wrong was served too, with a line in the log. Reading it now fails.
`Audit.OutputIsRefusedAfterALateVerdictAgainstIt` tests that.

**Attempt.** The record kept the sites of an unverified output, and reads failed while one of them was quarantined. That worked, but
184 runs of fault seeds then failed the `progress` check, which reads the output of every program. The check needs a reviewed
replacement first, so the change was undone.

**No fix is possible** for the rest of N2 without a second run: a single wrong result is well-formed, and has a valid checksum. An ended
program cannot be recomputed, since its inputs are deleted.

**Status.** Open.

**Test.** `test_output_of_a_quarantined_site_is_not_served` in tests/cluster/test_audit.py, expected to fail.
