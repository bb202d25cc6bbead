# Tasks that contend for private items livelock

**Found by** the chaos test and `RandomProgram.EqualsThePlainLoopUnderChurn`, after tasks had become serializable.

**Symptom.** One contended program had run 2,975 of 7,141 tasks after 15 s; 0.3.0 took 9 s for all. The chaos test timed out in
two loaded runs, and passed one on a quieter machine. One of eight simulations never ended.

**Cause.** A task restarted at each undeclared access at which an earlier commutative write was stale. The exact cycle was not
traced.

**Fix.** A task of only private items runs to its end and pins no history, as in 0.3.0. Its failure is now discarded if its view
was inconsistent. Dropping only the history failed three of eight simulations; four other pinning rules failed one each, except
one that passed. Open: such a task can still loop for ever on inconsistent values.

**Test.** The two that found it, and `Transactions.CommutativeWritesOfTwoPrivateItemsAreConsistent`.
