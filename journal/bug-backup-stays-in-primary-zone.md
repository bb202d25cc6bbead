# backup-stays-in-primary-zone

**Found by** the independent test of replication at 7f9a980.

**Symptom.** With unequal zones, both replicas can be in one zone.

**Cause**, by the tester's reading. `balance_backups` never exchanges backups.

**Status.** Open.

**Test.** None yet.
