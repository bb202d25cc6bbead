# A module that loads slowly got healthy sites suspended

**Found by.** The independent test of execution at 7f9a980.

**Symptom.** With an initializer of 2 s, four of five sites were suspended for overdue audits.

**Cause.** An audit's timers included the start of its worker. An overdue audit killed that worker, so the next one
loaded the module again.

**Fix.** The timers restart while the audit's worker loads the module. `WorkerMonitor` still ends a worker that gets no
CPU time.

**Test.** `test_busy_sites_audit_a_module_that_loads_slowly` fails without the fix.
