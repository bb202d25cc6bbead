# Audits, quarantine and verification

## The problem

A site that computes wrongly gave a wrong output with exit code 0. Checksums cannot see that. Repeating 1% of the tasks
elsewhere can, but a flood task rewrites a tile of up to 10 MB in 20 ms. Sending 1% of those inputs is 5 MB for each
core-second, and the whole night may send 4.

## Where the inputs come from

| Option | Result |
|---|---|
| Send the inputs | 5 MB a core-second (computed). Kept for other tasks, under a budget of 100 KB a core-second. |
| Audit each tile's first task after its copy reached the backup | No bytes, but 10 tasks in 70 core-seconds, or 0.3% (computed) |
| **Audit a prefix of the lineage log**, each audit feeding the next | No tile is sent, and any fraction is possible |

Each task is drawn with a chance of 1%, which adds its run time to a debt. The next tasks with cheap inputs pay it. One rule
thus covers both cases. A fused task ends at a time, so its audit ends at the same call count instead.

## Cost

One host, four one-worker sites, `neap bench`, two runs each. The host had a load of 50 to 90 on 32 cores, and task times
are elapsed times, so they are noisy. No run had a mismatch.

| Workload | Tasks audited | Audit time / task time | Bytes for each task second | Share of all bytes |
|---|---|---|---|---|
| `member`, 461 MB of tiles, stopped after 100 and 70 s | 1.2%, 0.8% | 2.4%, 1.8% | 0.5 KB, 1.4 KB | under 0.01% |
| `stencil`, 10 ms | 0.9%, 1.0% | 1.7%, 1.8% | 1.8 KB, 3.6 KB | 0.02%, 0.05% |
| `fork-join`, 1 ms | 0.8%, 0.8% | 1.1%, 0.9% | 2.3 KB, 2.0 KB | 0.6%, 0.5% |
| `fork-join`, empty and fused | | 1.3%, 1.4% | 18 KB, 17 KB | 2.9%, 2.3% |

The bytes exclude a module that the auditor has to fetch. An audited tile takes about twice as long as the original. We
guessed at the page faults of a new audit worker, and kept idle ones for 15 s instead of 3 in the second runs. The ratio
did not fall, so the cause is not established. In simulation, the share of the task time is within 0.7 to 1.3%.

## Site or module

1. **One third run, majority wins** was rejected on paper. A module that leaks one bit of an address always has a
   majority, and one that reads stale heap differs on the origin's used worker and agrees on two new ones.
2. **Nine runs on each of three sites**, in new processes and on three kinds of garbage, with a quarantine after 3 wrong
   results plus three times the other sites' mean. On real workers this calls both of those modules impure. But a simulated
   module that deviates at random in 2% of its runs got **three of four healthy sites quarantined**: 27 runs mostly miss such
   a deviation, and the mean rises too late.
3. **Count wrong runs, and clear the counts of the winners.** Such a module makes either side of an audit lose, so 20 wrong
   runs in a row have a chance of 2^-20. No site was quarantined in 40 programs with rates of 50, 10, 2 and 0.5%. A site
   that always errs still needs only 3 audits. One whose errors never repeat now needs 20, each of which may restart a
   program.

No rule can tell a faulty machine from a module that deviates on exactly one machine.

## The record

Quarantines are in the view, since every site must agree on them and they must outlast restarts. A record in a catalog shard
would need a broadcast of its own, and one on the site's disk would trust the faulty machine.

## Verification

Auditing every task would send far more, and would miss errors in the daemon's own merges. So the whole program runs twice.
The runs are consecutive attempts, because a coordinator has one attempt at a time. Concurrent runs would halve the
latency of a lone program. The halves are ranges of site ids, so that a join storm feeds both.

A known loss: a thief's neighbours are its successors in id order, so the last site of a range can have only barred
neighbours. In a short simulated run, one site got no frame, probably for that reason.

## What the first runs found

- The first forecast on real sites failed as impure. That build had uninitialized row buffers, which `--check` found too.
- A change that moved a logged task's inputs into the log before the sampler read them made every audit blame its origin.
  The `attribution` check of the fault simulation failed in 11 of 60 seeds.
- In 21 of 4,000 fault seeds, a bit flipped in a small output after its task, and the audit blamed the site. That is for the
  checksums to repair, so a damaged result now has no digest.
- Two new timing fields of `TaskResult` had to be kept out of the digest within minutes. It now lists the effects that it
  covers, instead of the fields that it omits.
