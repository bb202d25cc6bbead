# An impure module gets healthy sites quarantined

**Found by** the independent test of execution at 7f9a980.

**Symptom.** One to three of six healthy sites were quarantined.

**Cause.** Repetitions perturbed only the first 256 KiB of the stack. A read below that saw zeros in every new process, so only
the origin's run in a used worker deviated.

**Fix.** The first perturbed call of each microthread in a process fills the whole stack. Every run of a dispute is such a call,
and `--check` finds these reads too. Filling 8 MiB for every call would make `--check` of short tasks hundreds of times slower.

**Test.** The `deep_stack` cases of `test_impure_module_fails_and_blames_no_site` and
`test_check_finds_a_token_that_depends_on_more_than_the_inputs` fail with the worker of a238824. The original case passes, with no
verdict against a site.
