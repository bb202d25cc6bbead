# Tasks that read each other's items never committed

**Found by** `simulate_faults --seed 2043`, after the fix for [lost updates](read-then-assign-loses-update.md), which caused it. Three
`toggle_leadership` tasks did not finish in a healthy cluster.

**Cause** (by reading). Each had a read pin on the item that another had reserved, so their commits deadlocked. All timed out, and
their timeouts doubled together.

**Fix.** After one timeout, a frame that writes a named item reserves all items of its history, in id order. Such frames then run one
after another. The cost is that this run delays writers of the items that it only reads, until it ends.

**Test.** That seed failed before the change, and passed with it. The transfers have since moved to other seeds, so
`Transactions.TasksThatReadTheItemsThatEachOtherWritesFinish` replaces it, and fails without the change.
