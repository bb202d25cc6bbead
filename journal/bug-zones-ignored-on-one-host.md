# zones-ignored-on-one-host

**Found by** the independent test of replication at 7f9a980.

**Symptom.** Sites on one host are not separated by zone.

**Cause**, by the tester's reading. `balance_backups` skips shards after `lacks_other_host`.

**Status.** Open.

**Test.** None yet.
