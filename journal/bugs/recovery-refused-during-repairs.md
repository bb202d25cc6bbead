# `neap recover --confirm` was refused while shards were being repaired

**Found by** an independent test before 03b4256, as a lead with no script. A simulation gave the same error.

**Symptom.** "The cluster has changed since the plan was made", although the same sites and shards were lost.

**Cause.** A cluster with a quorum repairs the shards that have one copy left. Their number was part of the confirmed plan and of its code.

**Fix.** Neither includes that number, which is no loss. The number of possibly stale shards is still compared.

**Test.** `RecoveryDuringRepairs.AcceptsAPlanWhoseLossesAreUnchanged` fails without the fix.
