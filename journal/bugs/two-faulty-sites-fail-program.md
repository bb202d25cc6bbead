# Two faulty sites in one audit failed a correct program as impure (N41)

**Found by** reading docs/audits.md at 7f9a980.

**Symptom.** With two of five sites wrong in different ways, a program failed as impure.

**Cause.** A dispute had three sites, and two deviations among them were blamed on the module.

**Fix.** If one of the three always gave a result that the others never gave, two more sites run the task. Two sites are at fault
only if all runs of the three others agree, and none of their own.

**No fix is possible** with under five working sites, since no majority exists. Nor for the second part of N41: a module that
deviates on exactly one machine gives the same observations as a fault of that machine. The build refuses the instructions and
functions that identify a machine, and the quarantine costs no result.

**Test.** `Audit.TwoFaultySitesDoNotFailAProgramAsImpure` fails without the second round.
`Audit.ImpureModuleFailsAndQuarantinesNoSite` is unchanged.
