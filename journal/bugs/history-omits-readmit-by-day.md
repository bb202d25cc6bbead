# history-omits-readmit-by-day

**Found by** an independent test of the real programs.

**Symptom.** The history omitted the readmission of an absent site.

**Cause.** A leave erased the history's record of the site, with its quarantine.

**Fix.** The record lasts as long as the quarantine. So a site that is quarantined after it has left gets its event too, and one
that returns does not get a second one.

**Test.** `test_readmission_of_an_absent_site_is_listed` in tests/cluster/test_history.py.
