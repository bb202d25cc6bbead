# A slow static initializer's side effects reached later calls

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** After about 10 ms of repetitions, calls saw a global generator as a static table's initializer had left it.

**Cause.** The worker kept every page that a slow, seemingly constant initializer had changed. The same shortcut dropped
its effects on local variables, and kept a value that depended on the task's arguments if the first tasks had equal
ones, which the manual had excused.

**Fix.** No result is kept. Replaying the recorded pages at the guard would fix only the first of these three cases: the
compiler inlines an initializer into its caller, so the worker cannot see what it reads from registers or writes to the
stack. Each call now also has its own `errno` and position of `strtok` across a suspension.

**Cost.** Every call repeats the initializers of the static locals that it uses, however slow. A table at namespace
scope costs nothing, and the program's log says so after 1 s of repetitions. The flood module and the examples have no
`static const` local. `--check` no longer refuses a static local that depends on its task, since that is now
reproducible.

**Not fixed.** Memory that a namespace-scope initializer maps with `mmap` is still not tracked.

**Test.** The cases `initializer_with_side_effect`, `call_once_with_local_variable`, `initializer_from_argument` and
`library_state` of `test_call_is_independent_of_other_calls` fail on 0.3.0.
