# After a recovery, a success and a quarantine were dated at the recovery

**Found by** the independent test of the status at caf1e16.

**Symptom.** After `neap recover` had lost catalog shards, `neap history` listed earlier events as new.

**Cause.** A shard that adopts a result publishes it again, and its event got the current time. The shard of site events took the members'
states as given after it had lost its records, but not the quarantine of an absent site.

**Fix.** The event of an end has the program's end time. An absent site's quarantine is taken as given too. Its time is lost, so it has no
event, and the recovery's event says that earlier ones may be missing.

**Tests.** `test_recovery_keeps_the_time_of_a_success` and `test_recovery_does_not_repeat_the_quarantine_of_an_absent_site` fail with 0.5.0.
