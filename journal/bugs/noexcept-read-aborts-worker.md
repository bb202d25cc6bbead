# An undeclared read in a noexcept function aborted workers

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** A valid program failed with SIGABRT, or got healthy sites suspended.

**Cause.** The SDK throws to end a call that is cancelled, will be replayed or cannot be fused. In a `noexcept` function
or a destructor, that calls `std::terminate`.

**Fix.** The worker's terminate handler jumps out of a call that the host has already ended, so built modules are
covered. The heap blocks of the dropped frames count towards the limit at which a worker is replaced. Dropping every
such call without an exception would leak the memory of all of them.

**Not fixed.** `--in-process` has no such handler, since the process is the user's.

**Test.** The cases `noexcept_read` and `noexcept_read_in_initializer` of `test_call_is_independent_of_other_calls` fail
on 0.3.0.
