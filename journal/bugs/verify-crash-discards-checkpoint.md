# verify-crash-discards-checkpoint

**Found by** the independent test of execution at 7f9a980.

**Symptom.** On three sites, a crash of 3 s restarted a `--verify` program from its beginning and deleted its checkpoint.

**Cause.** An attempt's site filter was fixed. When it left no working site, the only way to another filter was a new attempt, and
`check_task_sites` took it in the first view that showed this.

**Fix.** The filter only steers a run; the proof of disjointness is the set of sites that did run its tasks. So the coordinator now
changes the filter of the running attempt. Each report has the hash of the shard's filter, and the coordinator answers a different
one with `AttemptFilter`. That one rule also corrects a filter from a peer, a checkpoint or a failover. A change that would waste a
completed run first waits for 5 to 60 s. The same mechanism fixes [N28](n28-verified-run-on-slow-site.md) and
[N29](n29-leaves-restart-verified-run.md).

**Rejected.** Only waiting for suspect sites would stall the program beside idle sites, and still restart it after a permanent
crash. Rolling back to the checkpoint with a new filter would lose up to a minute for a crash that loses no shard.

**Cost.** A new message and 8 bytes in each report. A first run that has moved leaves fewer sites for the second.

**Test.** `VerifiedProgram.KeepsItsFirstRunIfItsOnlySiteCrashes` and `WaitsForTheSitesOfItsSecondRunToRestart`;
`test_one_crash_does_not_restart_a_verified_program` in tests/cluster/test_verification.py.
