# `explain` names dead sites that the program does not need (T1, N3, known-n3-rollback-count)

**Found by** the full test suite at 8ade71f and twice at 7f9a980; the independent test of recorded histories at 7f9a980 reproduced it.

**Symptom.** `test_a_program_restarts_while_both_its_replicas_stay_dead` failed with `assert 0 > 0`: `neap explain` had said that a
program "waits for the return of" two dead sites, and it then ended with `rollback_count` 0. Four runs of that test alone on 7f9a980
passed, so it depends on timing: a shard must have run a task of the program, and then have been idle for 5 s.

**Cause.** The count was right, and the explanation wrong. `build_explanation` named every unavailable participant. A participant that
a cut has shown to be empty is retired with no rollback (K3), so the program never waits for its sites.

**Fix.** The explanation gets the participants that are known to be empty, and says that the program goes on without them. The cluster
test is unchanged. Unavailable catalog shards are still named for every running program, since any may hold an item that it needs next.

**Test.** `Explanation.NamesOnlyTheDeadSitesThatHoldStateOfTheProgram`.
