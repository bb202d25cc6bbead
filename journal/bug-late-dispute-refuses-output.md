# An undecided dispute after a program's end refuses its output

**Found by** fault seed 12330001672, in the [last check](final-check-0.7.0.md). It was seen only in simulation.

**Symptom.** In a pool with one falsifying site, an output is refused because two sites disagree "and no third site could run it".

**Cause**, by reading. A late verdict is ignored only if it blames a site whose results the output lacks. An undecided one blames no site.

**Attempt.** None. The refusal is safe.

**Test.** `KnownBug.LateDisputeRefusesNoOutput`, expected to fail.

**Status.** Open.
