# old-first-disk-never-rejoins

**Found by** the independent test of replication at 7f9a980.

**Symptom.** An early copy of the first site's directory never rejoins after several restarts.

**Cause**, by the tester's reading. `can_precede` trusts a sole voter's view number.

**Status.** Open.

**Test.** None yet.
