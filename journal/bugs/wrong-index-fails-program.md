# A wrong access on one faulty site failed a correct program

**Found by** the independent test of recorded requests at 03b4256.

**Symptom.** One site of five computed a wrong index for an undeclared read. 15 of 20 runs failed with "accesses item ..., which has been freed".

**Cause.** A refused access or commit failed the program at once. The task had no error, so it was not retried, and only a sample or a first result is audited.

**Fix.** That task gets a required audit, for which the failure already waits. For a refused access, the request stands for the result: an auditor
had a digest for a run that stops at a request. If a retry made the request, its server is the origin.

**The same mistake elsewhere.** A task that threw after a valid but wrong access failed the program too: each retry must repeat the
requests of the first run, so the healthy ones counted as impure. Such a task is now audited up to its last request.

**Rejected.** A retry would have to repeat the earlier requests of the faulty run, and would blame no site. A second attempt of every failed program would double its time.

**Cost.** Such a failure is published later by one run of its task. A wrong value that fails a *later* task is still found only [by a sample](rare-wrong-result-escapes-audits.md).
So is a wrong read with which another task then races. The first version of the test of throwing tasks showed that, and is now
`RestartsAProgramInWhichAnotherTaskRacesWithAWrongAccess`, expected to fail.

**Tests.** `RequiredAudit`: `RestartsAProgramThatAWrongAccessHasFailed`, `RestartsAProgramThatAWrongCommitHasFailed`,
`RestartsAProgramWhoseTaskThrowsAfterAWrongAccess` and `BlamesTheWrongAccessOfARetryOnItsServer`.
