# A wrong access on one faulty site blocked a correct program

**Found by** the independent test of the changes 03b4256..36516db. Release 0.6.0 has it too.

**Symptom.** One site of five read a wrong item, took a stride of 0 from it, and never ended. The program stalled beside four idle sites.

**Cause.** Each overdue run must repeat the first run's requests, so the healthy runs were stopped as divergent. The faulty one remained.

**Fix.** Once two runs have diverged and no further site would be tried, the task fails. That [audits its requests](wrong-index-fails-program.md), which restarts the program.
In a [pool of two](wrong-site-fails-program.md), one divergent run does not tell which site is wrong.

**Test.** `RequiredAudit.RestartsAProgramWhoseTaskNeverEndsAfterAWrongAccess`.
