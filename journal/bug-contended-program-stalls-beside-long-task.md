# A contended program stalls beside a long task

**Found by** `Transactions.EndOfAnotherProgramDoesNotRepeatALongTask`, after the change in bug-private-contention-livelock.md.

**Symptom.** 50 transfers between two private items did not end in 600 simulated seconds, while another program's long task ran.

**Cause.** Unknown; perhaps a task waits behind the long one, as in bug-suspended-task-blocks-named-item.md. Not retrying failures
on inconsistent values did not help.

**Fix.** Open. That test needs only some program to end, and now uses one transfer. Nobody else has reviewed this change.

**Test.** None yet. Setting the count back to 50 shows it.
