# stalled-program-shown-as-queued

**Found by** the independent test of the dashboard at 7f9a980.

**Symptom.** A stalled program is shown as queued behind an earlier deadline.

**Cause**, by the tester's reading. `is_queued` ignores idle cores.

**Status.** Open.

**Test.** None yet.
