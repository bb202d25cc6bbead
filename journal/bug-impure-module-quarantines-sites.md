# An impure module gets healthy sites quarantined

**Found by** the independent test of execution at 7f9a980.

**Symptom.** One to three of six healthy sites were quarantined.

**Cause.** Repetitions perturb only the first 256 KiB of the stack, so only the origin's run in a used worker deviates.

**Fix.** Open, not attempted.

**Test.** None yet.
