# The needless second run of a long task blocked other programs

**Found by** the independent test of execution at 7f9a980, as a lead.

**Symptom.** A long task occupied one site and its second run another. A short task that had failed on the third site waited for them.

**Cause.** A second run gave up its worker only to the ready frames of its site.

**Fix.** It also gives it up to a waiting replay, and to the offer of a task that has no run. A replay of another site makes such offers.

**Test.** `RemoteRun.DisplacesTheNeedlessSecondRunOfALongTask` covers the offer. The local replay has no directed test.
