# A contended program stalls beside a long task

**Found by** `Transactions.EndOfAnotherProgramDoesNotRepeatALongTask`, after the workaround for
[the livelock](private-contention-livelock.md).

**Symptom.** 50 transfers between two private items did not end in 600 simulated seconds, while another program's long task ran.

**Cause** (by reading). A run that had its items and waited for a worker had a timeout only if it pinned a named item. With private
items, it kept them until the long task ended. The workaround also made about 16 stale runs for each transfer. The two causes were
removed together, so their shares are unknown.

**Fix.** The workaround is gone, and the timeout of [suspended-task-blocks-named-item.md](suspended-task-blocks-named-item.md)
covers all pins.

**Test.** That test has its 50 transfers again, and fails with 0.4.0.
