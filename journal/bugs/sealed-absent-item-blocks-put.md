# A sealed absent item refused every put

**Found by** the independent history check at 7f9a980: `get` said that the name does not exist, and `put` that it is sealed.

**Cause.** Only the worker checked that a sealed item exists, and only if the task held its value.

**Fix.** The commit fails the program if it seals an absent named item. A seal that an earlier version has stored on an absent
item is ignored. Sealing an absent collection element still succeeds: it affects only its own program, which may rely on it.

**Test.** `Transactions.SealingAnAbsentNamedItemFailsAndLeavesItWritable` fails without the fix.
