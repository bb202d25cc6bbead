# Without a quorum, `neap explain` named no awaited site

**Found by** the independent test of the status at caf1e16.

**Symptom.** With two of three sites dead, the command timed out with only "cannot reach a quorum of voters".

**Cause.** An explanation comes from the view, and without a quorum no view records a crash. Only the status asks the sites themselves.

**Fix.** After half of its timeout, the command reads the status, and its error then names the awaited sites. The exit code stays 1,
because the program's state is unknown.

**Test.** `test_explain_without_a_quorum_names_the_awaited_sites` fails with 0.5.0.
