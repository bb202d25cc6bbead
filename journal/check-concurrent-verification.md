# An independent check of concurrent verification

The check covers what changed after 0.7.0: two runs at the same time, the digest run, fewer required audits, and the restart of programs at an
upgrade. Its author wrote none of that code. It read the code behind each promise of [promises.md](../docs/promises.md),
[audits.md](../docs/audits.md) and [checkpoints.md](../docs/checkpoints.md), and then aimed at what looked weak. Other work loaded the host
throughout, so there are no timings of real processes.

No output was published as verified and wrong or partial, no program hung, and an upgrade lost nothing.

## What broke

| | Promise | Counterexample | Found by | Status |
|---|---|---|---|---|
| 1 | On the last site, both runs end and must agree | If the digest run's site left after the output run had finished, the digest run was dropped and the output published. 0.7.0 compared them | Reading | Fixed. In four simulated seeds, one wrong result is then not published |
| 2 | The loss bound holds if two machines never return | If they were all sites of one run, the other run started again | Reading | The other run now continues. The third run is a documented limit |
| 3 | Work finishes | A finished run that a dispute's timeout restarted got no sites until the next view | Reading; not reproduced | Fixed |
| 4 | A slow site costs at most 10% | The fix of 2 waited for the other run's end if any member was suspect. With one slow site of three and a fourth that had crashed, a program of 300 s took 1.70 times as long in four of six seeds, against at most 1.03 without the fourth | Reading the fix; simulated | Fixed: at most 1.03 |
| 5 | The site of the entry task has required audits | Only the entry task's shard knew that site. After a crash of 3 s in a pool of two, the runs' shards changed sites in 6 of 20 seeds, and later microthreads had no required audit | Reading; simulated | Fixed for a run with one site: all 20 seeds have the audits. By reading, it remains open if the run has further, unused sites |
| 6 | Three sites outvote one faulty site | An outage in the second pair let its runs use avoided sites. The two right results then had a site in common, the third pair avoided healthy sites, and the program failed | `VerifiedOutage`, seeds 93, 102 and 158 | Fixed: these and 151 seeds from 201 on pass |

## What held

**Simulated.** `VerifiedOutage` waits for a step of the protocol, such as a run's end, a cut or a relocation. It then cuts the power of the sites of
one run, of the record's replicas, of one site or of all, or makes them leave. It does so up to four times, in pools of three to eight.

| Workers | Check | Seeds that passed |
|---|---|---|
| Healthy | The output is right and verified, and the runs never disagree, as they would if a rollback lost or repeated an output value | 330 |
| One site is wrong in a sixteenth of its tasks | The output is right and verified | 237, and the three of row 6 failed |
| Only one site can run a certain task, and is wrong in it | The program fails, although both runs have the same output | 224 |

These counts and the real runs are from before the fixes of rows 4 to 6. Seeds 95 and 193 stopped in the test's own code, and pass since its correction. No injected defect has shown that these checks can fail.

With 64 KiB items on ten sites, each run's checkpoints were at most 39 s apart, also after one crash. After the loss of both replicas of a
shard during a cut, a run's next checkpoint or rollback came within 57 s (eight seeds each).

**One host, upgrades.** Six sites of 0.7.0 had six ended programs (succeeded, verified, durable, failed, cancelled and a forecast). Eight were unfinished: plain,
durable and verified ones with a 5 MB input or waiting for an item, one in its second run, and a forecast.

| Stop | After the upgrade | Result |
|---|---|---|
| Leaves | Nothing | All ids, deadlines, ended records and outputs were kept. The verified programs ended verified |
| Kills | Two sites were killed for good | The same |
| Kills | Both replicas of a catalog shard were killed, and `neap recover` ran | The same, except that one unfinished durable program failed, as the plan announced |

The forecasts' files equalled those of 0.7.0's sequential driver, apart from `report.html`, whose template has changed.

**One host, the reproductions of earlier bugs.** 24 of 26 that concern verification, audits, checkpoints and upgrades pass. Neither of the others assumes
successive runs.

- `upgrade-from-0.1.0-crashes-on-lineage` demands that no program restarts, which an upgrade now does by design. Without that demand, it passes.
- `known-n3-rollback-count` found no two desktops with both replicas of a program's shard, and so proved nothing. Whether the new choice of backups is the cause is
  not known.

## Wrong guesses

- **The runs share a depth tag,** since it drops the role's bits. Only durable programs leave marks on shared items.
- **The end of one run erases a shard's copies of the inputs,** which the other run may use. Inputs have no pins or observers, and are fetched again.
- **A run's restart makes the other's checkpoint obsolete.** It does, but only until the manifest that follows at once.
- **A pool whose last site is always wrong publishes wrong outputs,** unverified: 48 of 60 simulated seeds. That is the documented run on a single machine.
  The program may even have blamed that site before. It was not compared with 0.7.0.

## Not tried

- Pools of over 64 sites, where the default halves apply, and separate machines.
- Checkpoints of 13 to 20 s in a verified program. The runs take turns, so by arithmetic the bound then has no margin.
- A daemon that merges `accumulate` operands wrongly. After a failover it can do so for both runs, and counts for neither.
- Optional verification in `VerifiedOutage`, partitions, and data sets as inputs.
- `checkpoint-traffic-stalls-drain`, for lack of cores. References in required audits and the rarer flushes were only read.
