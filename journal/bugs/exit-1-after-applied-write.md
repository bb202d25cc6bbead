# Exit code 1 after an applied write

**Found by** the independent test of the clients at 7f9a980.

**Symptom.** `neap submit > /dev/full` exited 1 with no id, although the program ran.

**Cause.** The exit code came from the last exception, whatever the command had done before.

**Fix.** After its commit point, each command that changes items or programs flushes stdout itself. A failure from there on gives
exit code 4, and a message with the effect and the id. That includes a client error of `neap run` after the start.

**Test.** `test_unwritable_stdout_does_not_deny_an_applied_change` in tests/cluster/test_command_outcomes.py.
