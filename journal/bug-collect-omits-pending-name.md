# `collect` omits a name whose only attempt missed the cluster

**Found by** the independent test of the changes 005adbc..dbe9a85.

**Symptom.** `collect` without names exits 0 and does not mention a scenario whose first `run --detach` found the cluster down.

**Cause**, by the tester's reading. `list_detached_names` ignores `PendingAttempts`.

**Status.** Open.

**Test.** None yet.
