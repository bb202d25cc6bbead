# collect-omits-pending-name

**Found by** the independent test of the changes 005adbc..dbe9a85.

**Symptom.** `collect` without names exited 0 and did not mention a scenario whose first `run --detach` found the cluster down.

**Cause.** `list_detached_names` ignored `PendingAttempts`.

**Fix.** It includes their names, which are then refused.

**Test.** `test_collect_without_names_refuses_a_name_whose_first_attempt_did_not_reach_the_cluster` in tests/cluster/test_flood_publication.py.
