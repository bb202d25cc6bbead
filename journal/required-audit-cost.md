# The cost of required audits

## Problem

Audits sent 62 GB in the full night, on **separate machines**, and were over half of the daemons' regression since 0.3.0. Samples
send references, so nearly all of that was required audits. A trace on **one host** showed about five for each site and forecast with large
inputs: 1.9 MB of terrain, and mostly a tile of 6 MB. A verified forecast paid them in both runs.

## Verified runs

A run that another one confirms needs no required audit. But optional verification can end without a second site, and must then be
as safe as before.

| Option | Result |
|---|---|
| No audits, and a rerun with audits if the confirmation fails | Weaker in one case. If a faulty site has computed the whole run and the others leave, its rerun has no auditor either |
| No audits, and a wait for a second site | A forecast would no longer finish on one site |
| **Audits on the site of the entry task only** | Built. A run on one site has all its audits, and a run on several is confirmed or repeated. Later attempts have all audits |

**Simulated**, `simulate_night --verify --seed 21 --round-stride 4`, one run each:

| | Audit bytes | Audited tasks | Daemons | Makespan |
|---|---|---|---|---|
| All required audits | 7.9 GB | 9,592 | 3,716 s | 359 s |
| Only on the entry site | 3.4 GB | 6,967 | 3,675 s | 354 s |

The times are within the noise. In the eighth, a run spans few sites, so its entry site is a larger share than in the full night.

## References

The record of an audit already takes its inputs to the backup, so the request sent them a second time. It now follows that batch, for
which it waits up to 200 ms, and names the bodies that the backup holds. Requests to further sites carry everything, so a
reference that the backup cannot resolve costs only a timeout.

| | Before | After |
|---|---|---|
| **One host**, `neap bench night --sites 6 --no-confine --no-churn --eighth --data-mib 1400 --length 2400 --seed 17`, against 0.7.0: audit bytes | 488 MB | 308 MB |
| The same: all bytes sent; daemons | 938 MB; 18.6 s | 848 MB; 17.7 s |

All 60 digests were equal, and so were the flushed bytes within 1%. The tile remains. It is the output of a logged task or a loan,
so the backup lacks it.

- **A first version sent the request at once,** with references to the bodies that already had ids. It missed every read copy, since
  those get an id only with the audit's record.
- **Auditing the first task after a flush instead** would send no tile. But until then the record must retain an earlier task's
  tile, which the flush then sends. Not built.
- **Two more fields in every request** changed `Sharing.ADeadlineTakesOverAFullPool` from 7.1 s to 8.1 s, against its limit of 8.
  Small requests now omit them, and it takes 6.9 s. That test depends on chance.
