# first-desktop-fails-waiting-programs

**Found by** an independent test of the real programs.

**Symptom.** Programs waited on servers without workers. The first desktop to join had too little memory, and failed them all.

**Cause.** A task's eight runs were spent on the only site with workers. The view forgets sites that have left, so nothing showed
that better ones would come. A task that had waited for a suspect site had also spent its runs, and failed when that site returned.

**Fix.** If a task was killed, stalled or short of memory on only one site, and the cluster has other members, it waits up to 10 minutes
for another site. It is retried every 5 s, and its program starts no further task there, so other programs keep the workers. Once a second
site has run it, the first site's runs count as one.

**What remains.** An exception or a crash on the only site fails the program at once, as on a single machine. It cannot be told from the
program's own error, whose author would otherwise wait 10 minutes for each message.

**The fault simulation** let any frame succeed after seven injected failures (W4). It now does so only if these were on several sites. With no
such rule, seeds 808, 1345 and 2147 fail a program after eight runs on two or three broken sites, as documented.

**Cost.** In such a cluster, a program that needs too much memory for every machine fails 10 minutes later. `neap explain` shows the error.

**Tests.** `FailedTask.WaitsForASecondSiteWithWorkersAndBlocksNoOtherProgram`, and `test_first_site_with_workers_does_not_fail_a_program`
in test_retries.py.
