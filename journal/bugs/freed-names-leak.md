# A name that a durable program has used keeps a record

**Found by** the independent test of recorded requests at 03b4256.

**Symptom.** Each name that programs create and free keeps 260 bytes over its two replicas: 47 MiB after 200,000 names. No answer is wrong.

**Cause.** Nothing clears `is_known_to_program`, since a running program may still write the item without resolving its name again. The
directory also keeps the move count of an absent item, by which it rejects late notices.

**Attempt.** None. A fix needs the set of programs for each name, and a proof that no notice is in flight. An entry that is erased too early
would omit a saved item from `list`, which is worse than the leak.

**Test.** `Reclamation.ANameThatAProgramHasFreedLeavesNoRecord`, expected to fail.

**Status.** Open.
