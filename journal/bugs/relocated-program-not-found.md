# A relocated program was lost if it ended before its record was saved

**Found by** fault seed 7330000638, in the [last check of 0.7.0](../final-check-0.7.0.md). It was seen only in simulation.

**Symptom.** A program was relocated from its stored inputs, and all sites lost power 1.3 s later. After their restart, a request got "no program has the id".
The loss was permanent.

**Cause.** The trace of the seed shows it. The program's catalog shard had its backup behind a partition, so it saved no batch, but its primary still reached the voters.

| Time | Step |
|---|---|
| 5.406 s | The view names the new home. The shard adopts the program, in memory only |
| 5.584 s | The outcome is decided. The copy of the result waits for the shard to save, which never happens |
| 6.184 s | That wait times out (600 ms in this seed, 30 s by default), and the shard closes the program's entry in the view |
| 6.737 s | The power fails. The shard restarts without the adopted record |

An open entry whose home lacks the record starts a new adoption. A closed one means that the program has been removed, so the home deleted the entry, and
told all shards to drop their older records. A proposal to the voters is an effect outside the shard, like a message or a reply, but unlike those it did not wait for its batch.

**Fix.** `update_home()` closes an entry only once the record with the outcome is saved. The check is in that one function, since an entry is also closed with no wait
at all if the pool has no third site, or if the adopted manifest is a result. The other proposals of a catalog shard are safe before a save: an
open entry that names a shard without the record is adopted again, and the deletion of an entry follows answers to messages, which are sent only once saved.

**Cost.** One more save at the end of a program that has run for over 10 s.

**Wrong guesses.** The first attempt assumed a stale route, and dropped requests at a shard that is not the home by its own view. That changed nothing.
The first directed test cut the power of all sites, as the seed does, and passed without the fix: there the primary's own disk had the batch, and the newer disk wins.

**Test.** `UnsavedRelocation` drops all replication messages from just before the adoption, cancels the program, and crashes the primary. It failed in 3 of 3 seeds without the fix.

**Status.** Fixed.
