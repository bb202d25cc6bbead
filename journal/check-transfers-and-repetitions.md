# An independent check of transfers, repetitions and suspension

The check covers three changes that are on by default: the transfer scheduler with the handover of checkpoint files, audits and retries through the repetition service, and the
suspension of programs. Its author wrote none of them. All runs used real processes on **one host,** on three shared cores, so times are rough. A "power cut" is a SIGKILL of all
sites at once, which loses no unsynced write. Each output was compared with that of `neap run --local`, and none was wrong.

## What broke

**The loss bound does not hold under continuous leaves on slow links.** Five sites with `--link-mbit 100 --link-rtt-ms 2` ran one chain that rewrites an item of 40 MB
(`long_chains 1 2500 5000000 1 0 10000000`). Three seconds after each leave, a site joined and the oldest one left, for 130 s. The bound is 60 s.

| Greatest age of the checkpoint, in each run | Graceful leaves | Every second leaver is killed after 0.4 s |
|---|---|---|
| Before the transfer scheduler | 46, 49 and 125 s | 117 s |
| With it | 57, 117 and 127 s | No checkpoint in 130 s |
| After "Keep a checkpoint alive while its holders leave" and "Let urgent checkpoints share the link equally with leaves" | 126 and 141 s | Not run |

So the defect is old. It showed in one of three earlier runs and in four of five later ones, which suggests but does not prove a regression. A checkpoint took 3.5 s on idle links, and 15 to 34 s
beside the moves. Above 20 s, [the bound is not promised](../docs/checkpoints.md#limits), but the state alone is far below that limit. The cause was not found, and the defect is open. After a
power cut, the one run that had one resumed from its old checkpoint.

**A drain that ended within seconds suspended no program.** Four desktops left at once with no notice, in 2 to 4 s, and three servers with `--memory 128M` kept three programs of 96 MB, in four of four
runs. The later two took their final checkpoints, but the drain was over before the next step. "Suspend programs also after a drain that ends within seconds" addresses that, and this check
was not repeated after it.

## What held

| Promise | Scenario | Result |
|---|---|---|
| P4, P8 | Three sites are replaced by four, with a running program of 32 MB and an idle one with an input of 20 MB. A power cut follows at once, and the old disks are erased. The sites left together, or one by one, or while a receiver was killed, or the two fullest checkpoint directories were erased too | In all four, both programs resumed from a checkpoint no older than the one before the leaves. The leaves took at most 1.5 s |
| P3, P8 | Of six sites, one falsifies every result, one has its workers stopped 90% of the time, and one has them killed. A fourth crashes once. The first three are readmitted after every six programs. 24 programs each ran unverified, durable, as two runs and with active backups | All 96 succeeded. Only the falsifying site was blamed, and no healthy one was seen suspended. The longest program took 3.1 to 6.0 s, against 2.6 to 4.6 s before the repetition service |
| Suspension | The same three programs, with leaves announced 15 s ahead: plain, with a power cut while suspended, as two runs, with active backups, and with a cancellation | Suspended programs kept their checkpoints, resumed by themselves and counted no rollback. With active backups, one of the two that did not fit was never suspended |

## Not tried

- Separate machines, a real loss of unsynced writes, and pools of over seven sites.
- The classes of the transfer scheduler one by one, and the handover of result blocks.
- Programs with different deadlines. The order of suspension was only that of submission.
