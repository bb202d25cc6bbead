# schedule-misreads-local-time

**Found by** an independent test of the real programs.

**Symptom.** With a POSIX rule in `TZ`, the schedule uses UTC.

**Cause**, by the tester's reading. `absl::LocalTimeZone` falls back to UTC.

**Status.** Open.

**Test.** `test_schedule_follows_a_posix_time_zone_rule` in tests/cluster/test_known_commands.py, expected to fail.
