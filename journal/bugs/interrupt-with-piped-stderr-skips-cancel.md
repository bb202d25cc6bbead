# Ctrl-C with a piped stderr leaves the program running

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** In `neap run MODULE 2>&1 | tee FILE`, Ctrl-C ended `tee`, and `neap` died of SIGPIPE before it cancelled.

**Cause.** SIGPIPE had its default action.

**Fix.** `neap` ignores SIGPIPE. A broken stdout is now an error with a documented exit code, so `neap get NAME | head` prints one
line to stderr and exits 1 instead of 141.

**Test.** `test_interrupt_cancels_the_program_although_stderr_is_a_broken_pipe` in tests/cluster/test_command_outcomes.py.
