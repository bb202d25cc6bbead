# A write through a read access reached other frames

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** Short frames that wrote through a `Read` of a small item saw each other's writes, depending on the
schedule.

**Cause.** The calls of a fused task shared one writable copy. So did the calls of a batch, and a task and its replay.

**Fix.** Each call gets its own copy of every input under 16 KiB (`isolate_input`); larger ones are mapped read-only.
That costs an allocation and a copy for each such value that a call uses.

**Test.** The case `write_through_read` of `test_call_is_independent_of_other_calls` fails on 0.3.0.

**Not fixed.** A task that declares a write, but changes the item through a read view, can see that change in its replay.
