# reused-call-id-exits-site

**Found by** an independent test of the real programs.

**Symptom.** A custom client that reuses a readmit call's id ends the site.

**Cause**, by the tester's reading. `cancel_work` does not cancel a readmission.

**Status.** Open.

**Test.** None yet.
