# Native peers, baselines and the examples' limits

## Problem

The comparison with MPI on six cores could not be repeated from the repository, and the six examples reached 29 to 73% on eight sites.
`bench/peers/compare_native.py` now runs Neap, MPI and StarPU side by side. StarPU has no stencil there. With a calibration directory for each rank, none of its runs failed.

## Baselines

The [alignment of data](time-table.md#baselines) had been corrected, and the published figures with it. Two further checks:

- **The samples predict the whole programs.** On one core, the full sequential run was within 10% of the estimate in nine of twelve trials. The other estimates were 15% too low and 37 and 59% too high, on a shared host.
- **The Cholesky kernel's time depended on its executable.** On an idle AMD EPYC, two builds of `neap-bench` with the same kernel source gave 31 to 36 s and 39 to 45 s. StarPU then had 97 to 135%, which
  exposed it. Its executable ran the factorization in 5.5 to 6.8 s, and MPI's in 7.5 to 9.4 s. The inner loop is short and had another offset in its cache line in each,
  so the sequential programs and the peers now have `-falign-loops=64`. MPI then had 89 to 92% and StarPU 74 to 81%.
- **Modules have the same dependence.** With that option in modules too, Cholesky on six sites took 7.2 to 7.6 s, alternating with 7.6 to 10.4 s without it.

## Eight sites with office links

Two hosts with 32 AMD EPYC CPUs, `--duration 3 --confine`, three runs each. All answers were correct. 5befe34 has [placement by reads](shared-reads.md) and the aligned baselines, and other changes
of this release. The two columns are from different hosts, and so did not alternate.

| Example | 5efb2ba: efficiency; seconds; MB | 5befe34 |
|---|---|---|
| `river` | 83 to 85%; 4.2 to 4.3; 141 | 85 to 87%; 4.1 to 4.2; 136 |
| `wavefront` | 70 to 74%; 4.3 to 4.5; 58 | 76 to 84%; 4.0 to 4.6; 61 |
| `kmeans` | 61 to 71%; 3.6 to 4.3; 75 | 58 to 63%; 4.6 to 4.8; 86 |
| `shuffle` | 41 to 45%; 7.5 to 8.1; 1,484 | 48 to 53%; 6.9 to 7.2; 1,415 |
| `cholesky` | 30 to 34%; 9.4 to 9.9; 4,360 | 38 to 44%; 7.3 to 7.7; 2,273 |
| `pipeline` | 32 to 35%; 7.6 to 8.0; 239 | 31 to 34%; 7.3 to 8.0; 224 |
| `cholesky` on six sites over loopback | 49 to 52%; 9.8 to 12.1; 4,277 | 51 to 55%; 7.6 to 10.4; 2,042 |
| The same in MPI; in StarPU | | 4.6 to 5.7 s; 5.7 to 6.5 s; 1,122 MB each |

`kmeans` became slower. It also took 4.8 to 5.0 s at fa70fde in runs that alternated with the first column, but shared the host with other benchmarks. Its tasks took 1.13 to 1.30 times
the sequential time, against 1.02 to 1.16. The simulator gives 89% on both builds. The cause was not found.

## What limits them

Profiles of three sites on one host, and `simulate_example` on eight.

| Example | Limit |
|---|---|
| `pipeline` | Memory passes. For 7.2 sequential seconds, workers spent 8.4 s in the kernel, 6.5 s on checksums and 3.7 s on zeroing, and daemons 3.2 s. A stage computes for 1 ms on 4 MB, which exceeds the core's cache. Zeroing a new item and hashing each input and output are promises, and alone bound it at 39% there. It reached 32%. |
| `shuffle` | Costs that do not grow with the run. A site's first reducer is [audited](../docs/audits.md), which is a fifth more work with five reducers a core, and no reducer starts before its 28 MB have arrived. That bounds it at about 78%. The simulator has 60%: an audit's inputs also delay the batch that holds the site's grants, and the last reducers end unevenly. |
| `wavefront` | The start and the end. Simulated sites are 88 to 100% busy in the middle two thirds, and the run has 81%. Real tasks take a further 10%. |
| `kmeans` | Uneven speeds. The simulator has 89% with equal sites. The real runs whose tasks were slower also moved partitions, and sent up to three times the bytes. |
| `cholesky` | The daemon's 8 ns for each byte sent and received, of which TLS, the sockets and the page faults of new copies each take 10 to 17%. And the last columns, whose chain of tasks waits for a token, a grant and a download at each step. |

The runtime was changed only for `cholesky`. `river` and `wavefront` meet the target of 75%.

## The mesh solver

A port of a solver on triangles had needed 171 lines of frames, file format and partitioning for 50 lines of physics. `<neap/mesh_solver.h>` has all three. It partitions inside the
program, so the data set is two plain NumPy arrays and no tool has to agree with the module on a format. The price is a serial start of about a second for 405,000 triangles, and a limit of 60 MiB of cells.

Such a host, 405,000 triangles, 300 s, four parts for each site, office links. All outputs were identical.

| Seconds | Lag 0 | Lag 2 |
|---|---|---|
| One worker, one part | 7.9 to 9.2 | |
| Three sites | 8.4 to 9.1 | 5.8 to 7.7 |
| Eight sites | 8.4 to 9.1 | 5.3 to 5.6 |
| Eight sites, with fused keyed frames and previews of reductions | 6.8 to 8.1 | 4.5 to 5.0 |

With no lag, the solver still gains little from more sites: a step has 2 to 6 ms of work for each core, and then two saved messages in sequence.
