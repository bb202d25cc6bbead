# history-omits-readmit-by-day

**Found by** an independent test of the real programs.

**Symptom.** The history omits the readmission of an absent site.

**Cause**, by the tester's reading. A leave erases the site's record.

**Status.** Open.

**Test.** None yet.
