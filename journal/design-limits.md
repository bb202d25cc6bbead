# Listed limits that break no promise

These were found by reading the documents at 7f9a980. Nothing was changed. Each test shows the stated behaviour, and passes.

| Id | Limit | Why it is no bug | Test |
|---|---|---|---|
| N8 | Items are lost if both replicas never return | A write is saved on two sites, and survives one crash. Reads report the loss, and never an old value or an absent item. | `test_recovery_reports_the_names_of_a_lost_shard` |
| N23 | `cholesky` on 64 one-core machines was under half done after 40 s | It is bound by the links, having sent 55 GB. Its simulation finishes, at 23% efficiency. It misses a speed target, and was not run again. | None on real machines |
| N32 | A failed disk write or spill ends a site | That is the promise: a site must acknowledge nothing that it could not store. The cluster handles it as one crash. | `test_site_with_a_full_disk_names_the_cause_and_rejoins_once_there_is_space`, `test_site_with_workers_that_cannot_spill_exits_with_an_error` |
| N35 | A module can read its site's buffers of other programs | Only a key holder can submit a module, and the key already admits a site, which receives such data. The sandbox is for faulty modules. Handlers of messages between sites are not fuzzed for the same reason. | None |
| N36 | The dashboard has no TLS | It is read-only, and an address other than loopback needs a token, which is not the key. | None |
| N36 | Any local user can pause a site | That is the purpose of `neap pause`. It is a graceful leave, and reveals no data. | `test_desktop_follows_its_schedule_and_pauses_under_load` |
| N36 | A VRT input can read local files | A VRT is a list of files, and `neap-flood` reads them with its user's own rights. | None |
| N36 | A standby keeps a deleted value until its next refresh | An outdated standby serves no read. | `FailoverTest.AnOutdatedStandbyIsNeverPromoted` |
| N43 | A crash stalls a forecast for 5 to 28 s | Work may stall while an owner is unreachable, and lost tasks run again. It continues with no command and the same output. | `ForecastCrash.DefaultFlushes` bounds the mean stall |
| N43 | With two sites, one failure stops writes; a route has one relay | A write needs two live sites. A site with no route is cut off, which may stall requests. | None |
