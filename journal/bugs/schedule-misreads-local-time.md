# schedule-misreads-local-time

**Found by** an independent test of the real programs.

**Symptom.** With a POSIX rule in `TZ`, the schedule uses UTC.

**Cause.** `absl::LocalTimeZone` falls back to UTC if `TZ` names no file. Deadlines and printed times had the same mistake.

**Fix.** `get_local_time_zone` gives the rule to Abseil as the footer of a TZif file in memory. `neap-flood` converts its deadline
with `mktime`. Abseil's zone `libc:localtime` was tried first, and converted 7,102 of the 17,520 half hours of a year wrongly.

**Test.** `test_schedule_follows_a_posix_time_zone_rule` in tests/cluster/test_schedule.py, and
`test_deadline_follows_a_posix_time_zone_rule` in tests/cluster/test_operands.py.
