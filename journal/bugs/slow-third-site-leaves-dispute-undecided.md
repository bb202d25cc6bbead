# A very slow third site left every dispute undecided

**Found by** fault seed 12000000047. Of three sites, one falsified every result, and another ran a hundred times slower.

**Symptom.** The program failed after four attempts, since "no third site could run it".

**Cause.** A site repeats a disputed task nine times before it replies. The slow site needed about 40 s for that, and the arbiter waits for 25 s. Its runs for disputes
that had already timed out also delayed those of the next.

**Fix.** A site replies at once if one run takes more than its share of that timeout, and drops the other runs. A partial reply decides the dispute, but quarantines no site, as before.

**What failed.** Replying shortly before the timeout decided only the first dispute, since the remaining runs still filled the queue.
Excusing the slow site in the scenario's check was considered, but the site's answer is available and correct.

**Test.** The seed, which is among those that once failed. There is no directed test.

**Status.** Fixed.
