# Obsolete audits let an impure program publish its output

**Found by** the independent test of execution at 7f9a980.

**Symptom.** A module that read uninitialized stack memory succeeded after many mismatches.

**Cause.** Audits of discarded attempts filled the queues, and verdicts blamed the origin.

**Fix.** Obsolete audits are dropped, and required ones go first. With that alone, nothing was published, but the program
restarted again and again. The verdicts were fixed with impure-module-quarantines-sites.md.

**Test.** The `deep_stack` case of `test_impure_module_fails_and_blames_no_site`. The original case passes.
