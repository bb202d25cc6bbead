# A commit of a million tokens takes one step of the event loop

N34. **Found by** reading; see [flat-bags.md](../flat-bags.md).

**Symptom.** The site would become suspect, and its backup would run the task again, without end.

**Fix.** The [busy notices](failover-of-many-records-never-ends.md) of 0.4.0 already end that cycle, so nothing was changed. On four
sites of a loaded host, 1,048,576 tokens took 15 s, and as many frames with a slot 78 s, with no suspect site (one run each). The site's
other shards wait during the step. Committing in slices would expose half of a task's effects to a failover.

**Test.** `test_commit_of_a_million_tokens_makes_no_site_suspect`. It also passed three of three runs without the notices, so it shows only
that such a commit works. `InjectedDefect.ignored_busy_notice` shows that the fault simulation fails without them.

## The assertions on records of 190 MiB

By reading, the limits keep the records and messages of execution below `kMaxRecordBytes`, which `cut_batch` and `Outbox` assert.

| Value | At most, in MiB |
|---|---|
| An item's depth marks | 58 |
| Its deltas | 120; a release splits them from the marks |
| A transfer of ownership: body, marks, fired keys | 162 |
| A frame with its tokens and accesses | 80 |
| A logged task | 4, and references |
