# list-omits-item-after-recovery

**Found by** the independent test of histories at 7f9a980.

**Symptom.** After a recovery, `neap list` omits items that a task created during the outage.

**Cause**, by the tester's reading. `Replica::reset_copy` erases the channel with the `NameRegistration`.

**Status.** Open.

**Test.** None yet.
