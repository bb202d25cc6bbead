# A task failed its program on values that never existed together

Duplicate: stale-write-view-fails-program.

**Found by** the independent history and memory tests at 7f9a980. Tasks took two balances with `context.write`, and threw unless
their sum was 0. About half of the programs failed. Commutative writes of two private items did the same.

**Cause.** A transaction released its pins while an undeclared access waited, and resumed the task without checking the earlier
values. Only a successful result was validated.

**Fix.** The check of [read-then-assign-loses-update.md](read-then-assign-loses-update.md) precedes each resumption. So a
task never has an inconsistent view, and cannot throw, crash or loop because of one. An error that the daemon finds in an
access counts only if all observed versions are current.

**Tests.** `Transactions.CommutativeWritesOfTwoPrivateItemsAreConsistent`, and the audits of `account_transfers`. Both fail without the fix.
