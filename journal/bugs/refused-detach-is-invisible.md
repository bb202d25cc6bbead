# refused-detach-is-invisible

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A `run --detach` with a usage error raised no alert, and exited with 105.

**Cause.** Only the failures of single jobs were reported.

**Fix.** Both exits of a `run` or `collect` that fails as a whole call `report_command_failure`. Usage errors exit with 2.

**Cost.** Such a command waits up to 2 s longer for an unreachable cluster.

**Test.** `test_refused_command_is_listed_as_failed` in tests/cluster/test_flood_alerts.py.
