# An undecided dispute after a program's end refuses its output

**Found by** fault seed 12330001672, in the [last check](../final-check-0.7.0.md). It was seen only in simulation.

**Symptom.** In a pool with one falsifying site, an output is refused because two sites disagree "and no third site could run it".

**Cause.** The program had rolled back to a checkpoint without the falsifying site, and finished. An audit of the earlier attempt ended 22 s later. A late verdict is ignored only if it blames a site whose results the output lacks. An undecided one blames no site.

**Fix.** Every verdict names the site whose result the program had used. A late undecided one is now ignored too if the output has no result of that site.

The auditing site may be the wrong one, and the output may have its results. That first seemed no reason to refuse it, since a program also continues when the auditor is *proven* wrong. But only a proof counts towards a quarantine. So such an output is [now refused](../active-backup-verification.md#two-gaps-of-two-runs), unless the origin is already known to be wrong, as here.

**Test.** `LateVerdict.RefusesNoOutputThatLacksTheDisputedResult`. It sends the verdicts itself, so it depends on no seed.

**Status.** Fixed.
