# A short program publishes the output of a site that falsifies every result (N1, T4, W2)

**Found by** the large chaos test of 0.3.0, and a run of the full test suite at 7f9a980.

**Symptom.** 18 of 22 programs of a few seconds published a wrong output with exit code 0.

**Cause.** Audits were only a sample, which nothing waited for, and tasks with large inputs were sampled only after a flush.

**Fix.** `RequiredAudits` keeps the inputs and result digest of each site's first task of each kind as a record of the attempt, so
they are saved, moved and checkpointed with the task's effects, and no crash forces a rerun. A shard does not answer the
termination probe as passive until they have passed. An audit that a program waits for runs beside a site's long tasks. The chaos
checker's exemption is gone. Verified programs and modules of 0.1.0 need no such audits.

**Test.** `RequiredAudit.*` in tests/simulation/audit; both fail at 7f9a980.
`test_faulty_site_is_quarantined_until_it_is_readmitted` is unchanged.

## Attempts

| Design | Result |
|---|---|
| One audit for each site | Rejected on paper: a first task that only spawns passes on a site that falsifies values |
| Each kind, at once and ahead of the auditor's own tasks | 15 simulations failed. A slow site cost up to 2.86 times the run time, a chain of 5-minute tasks took 55 minutes instead of 50, and k-means sent 748 MB against a limit of 256 |
| An expensive kind only if the site has had no task of similar length audited | 9 failed |
| Only idle workers, and urgent when the shard has no frames | 7 failed: shards are often empty for a moment |
| Urgent at the termination probe | A program whose sites all crashed every 6 s never ended: 16 restored audits were left for its last seconds |
| Restored audits are urgent, and are remembered when done; a required audit counts as the sample | Kept |

## Cost

A program's end takes one or two more probe rounds, and up to one task's run time.
`Audit.RepeatsOnePercentOfTheTaskTimeWithoutSendingTiles` allows one tile for each required audit, and bounds their number.

In 0.4.0 and 0.5.0, these tests ran without audits. They are again as at 7f9a980.

| Test | With the audits of 0.4.0 | Limit | Cause |
|---|---|---|---|
| `Shapes.AFewChainsOfLongTasksSpreadAtOnce` | A speedup of 2.91 | 3.1 | required-audits-queue-on-one-site.md |
| `Stencil.StartsWithNoCentralSite` | 62 handshakes | 60 | Not traced; it passed again with no fix aimed at it |
| Both producer tests of `Limits` | 334 frames in seed 7 | 300 | suspended-consumer-does-not-pause-producer.md |

`Lineage.LeaverSendsATileToItsNewOwnerOnly` also lost its audits, with which it sent 5,877,000 bytes against a limit of 5,718,470.

Keeping inputs of 1 MiB for 30 s let a checkpoint reach an age of 83 s in a drain, so audits with 16 KiB to 8 MiB of inputs are urgent at once.

## The exemption of expensive tasks

An independent test of the audits then had a two-stage program publish 2 wrong values of 32, in 1 of 9 runs. A long task without values
had passed its audit, and so exempted the site's long tasks with values. The exemption is gone.
`RequiredAudit.ALongTaskWithoutValuesDoesNotVouchForOneWithValues` fails with it.

That has a cost. `OverdueTask.OfMinutesIsLegalAndSeldomRepeated` now waits for the audit of its last task, and its limit rose from 50 to 55
minutes. `Sharing.ADeadlineTakesOverAFullPool` took 8.2 to 8.5 s against 8, until short audits became urgent at once at the termination probe.
`Sharing.ASlowLinkDoesNotHoldBackAStencil` passes or fails by chance: with other slow hosts, 3 of 6 runs passed with the exemption, 3 of 6
without it, and 4 of 8 with no required audits.

A lead was ruled out: an auditor that is short of memory drops queued required audits, but the shard repeats them and keeps waiting.

## Failures that a wrong value causes

**Found by** the independent test at caf1e16: with one miscomputing site, 5 of 11 forecasts failed with "cannot truncate element".

**Cause.** Only termination waited for the required audits. A task's failure was published at once, and so was a deadlock, since a
shard with waiting frames counts as passive during its audits.

**Fix.** Each pending failure sends a halting probe to all participants. They start no more tasks, make their audits urgent, and report
when those have ended. The state is soft: a report from a shard that is not halted gets another probe. The count of undecided
verdicts is now saved too, so a failover no longer resets it.

**Cost.** A failure is published later by one probe round and up to one task's run time, and needs all shards of the program.

**Test.** `RequiredAudit.RestartsAProgramThatAWrongValueHasFailedOrDeadlocked`, and the fault seeds from 12,000,000,000 with the defect
`unaudited_failure`. Those seeds do not check a program during which no other site worked; 2 of the first 250 failed for that reason.
On five real sites, one of them miscomputing, 12 of 12 forecasts then matched a single machine; 8 were verified.

## Not covered

- A durable program fails, but may have written named items first (N2).
- The limits in docs/audits.md: no second working site, over 160 MiB of inputs, or a task that fails on three auditors.
