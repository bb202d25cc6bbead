# A spilled item was copied to the worker once for each range

**Found by** the independent execution test at 7f9a980: 48 ranges of a spilled item of 16 MiB exceeded `--worker-memory 512M`, and failed the program.

**Cause and fix.** As in [retry-sends-item-for-each-range.md](retry-sends-item-for-each-range.md). The worker also copied a
misaligned body for each range, and now does so once.

**Test.** `ManyAccesses.TaskHasEachBodyOnce` fails without the fix.
