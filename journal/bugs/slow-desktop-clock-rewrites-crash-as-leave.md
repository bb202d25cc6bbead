# A desktop with a slow clock erased its crash from the history

**Found by** the independent test of the operator's tools at caf1e16. 57379ad caused it.

**Symptom.** A desktop that was 40 s behind crashed, restarted and left. On its return, the crash became a leave.

**Cause.** The history matched the reported leave to an event by time alone, across two clocks.

**Fix.** The report names the process that left, and the history remembers the process of each join. A site also reads the shard's clock
before it reports a leave or a failure, and converts the times.

**Cost.** One more request for each report.

**Test.** `test_leave_of_a_site_with_a_slow_clock_keeps_its_crash` in tests/cluster/test_wrong_date.py.
