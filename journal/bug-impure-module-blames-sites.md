# Obsolete audits let an impure program publish its output

**Found by** the independent test of execution at 7f9a980.

**Symptom.** A module that read uninitialized stack memory succeeded after many mismatches.

**Cause.** Audits of discarded attempts filled the queues, and verdicts blamed the origin.

**Fix.** Open. Obsolete audits are now dropped, and required ones go first. In one run of the original case nothing was published,
but the program had not ended after 120 s, instead of failing as impure.

**Test.** None yet.
