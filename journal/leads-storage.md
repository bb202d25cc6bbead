# Leads in the catalog, storage and recovery

The independent tests at 7f9a980 and dbe9a85 left these leads. "Run" means real sites.

| Lead | Method | Result |
|---|---|---|
| A reset loses an item with remote deltas | Simulation | [Fixed](bugs/known-n8-moving-item-lost.md) |
| A reset drops `NameRegistration`, `ChunkDeletion` and `ProgramEnd` | Reading | They are sent again |
| `ListPrograms` has no pages | Simulation | [Fixed](bugs/program-list-has-no-pages.md) |
| `confirm_home` does not guard `GetProgram` | Simulation | [Fixed](bugs/known-n40-status-without-quorum.md) |
| `neap cluster up` on a copied one-site cluster names no cause | Run | [Fixed](bugs/cluster-up-names-no-cause.md) |
| The plan calls programs lost that resume | Reading | Its text is corrected |
| `neap recover --confirm 0` hangs after two always-on sites are killed | Run | Not reproduced: 18 commands in 6 clusters ended within 5.2 s. The test's `kill_both_replicas` has an unbounded loop, which may have been the hang |
| `admit_process` gives a live site's address to a new process | Run | True if that site is silent for over 1 s. In 3 runs it exited on its return, with the remedy, and no item or output was wrong. The cluster cannot tell this from a reinstalled machine, as with [a clone](bugs/known-n45-cloned-directory.md) |
| A new site at a former address discards that site's recomputable shards | Reading | Only if their other replica is gone too. Programs roll back; durable shards wait |
| `ReplicaStore::close` on a full disk | Run, with a file size limit | The site exits 1 with the cause, which counts as a crash. In 6 runs no item was lost; the program restarted only if both disks failed, with the same output |
| `read_disk_value` with large or damaged values | Reading | It waits for one transaction or scrub step. The record's checksum and version are verified; if they fail too, the site exits 1 |
| `write_batch` blocks the loop at 2 GiB | Reading | It no longer waits |
| `update_replicas` throws for a shard beyond the view | Reading | The call of `at` is gone |
| `Supervisor::save_state` truncates on a full disk | Reading | It overwrites in place |
| A power cut at the first start | Reading | [Fixed earlier](bugs/power-cut-at-first-start-corrupts-store.md) |
| The old home of a removed program returns | Reading | [Fixed earlier](bugs/removed-program-reappears.md) |
| `store_value` says that a lost item did not exist | Simulation | `Recovery` checks that it does not |
| An `Await` of a lost item waits for ever | Run | True. `neap explain` now names the loss and the remedy, a put (`IsNamedInTheExplanationOfAnAwait`). A failure would also end programs that await a name that never existed |
| `check_absent_holders` discards a checkpoint whose holders are offline | Reading | Only after waiting as long as the recomputation takes. The output is the same |
| "another recovery is being planned" | Reading | A refusal that changes nothing, and ends with the other survey, within 5 s |
| Two recoveries of disjoint parts can meet | Simulation | They never merge. [Fixed](bugs/disjoint-recoveries-flood-the-network.md): they could flood the network |
| `neap recover --confirm` is refused with no real change | Simulation | [Fixed](bugs/recovery-refused-during-repairs.md) |
| A recovery marks readable items as lost | Simulation | [Fixed up to 4 KiB](bugs/recovery-loses-readable-item.md) |

## The operator's load scripts

They ran on a build with the recovery fixes above, from seed 7100, on an overloaded machine. Upgrades were from 0.5.0.

| Load | Runs | Result |
|---|---|---|
| Recovery after lost sites | 8 | No wrong value and no unreported loss |
| Daily cycle; full disks; upgrades under load | 4 each | No problem |
| Opening frozen, online and damaged copies of a store | 90 s | All 135 frozen copies opened, and no start ended with a signal |
| Procedures during a forecast | 8 | No wrong raster. 4 had no problem; the others follow |
| Seeds 7108 and 7111 | | A contended durable counter was unfinished, and `get` (once `list` too) timed out. In repeats of 7108's procedure it advanced by about 9 tasks a second, so it is [slow](bugs/known-n4-contended-items.md), not stalled |
| Seed 7109 | | The forecast failed with its cause after four of six sites were lost, which P8 does not cover |
| Seed 7110 | | All sites restarted within 2 s of a recovery, while a lost site was still a voter. They then had no quorum, and named `neap recover`. That matches [a known wait](bugs/known-n20-n21-waits.md); it was not repeated |
