# A benchmark's worker faults can keep a site from starting

**Found by** one failure of `test_sites_with_broken_workers_are_suspended` under heavy load.

**Symptom.** One site had not joined after 120 s.

**Cause**, by reading. The benchmark stopped every child of the daemon from its start, also the worker that checks the installation.

**Fix.** The faults begin once the site has created its counter file.

**Test.** The same test. The failure was not reproduced, so the cause is unconfirmed.
