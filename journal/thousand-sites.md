# 1,000 sites on 128 cores

**Problem.** With 62 one-worker sites on each of 16 eight-core machines, throughput fell as sites joined, and nearly all leaves were
late. [figures-before-0.8.0.md](figures-before-0.8.0.md#1000-sites-on-16-machines) has the commands and the figures.

All figures are single runs. *Separate machines* are those 16. *One host* is 100 sites on 12 cores that other work also used, so
only its counts mean much. A temporary patch counted the messages, bytes and first connections of each message type.

## Roofline

A site has 128 ms of CPU time a second, and 65% leaves it 45 ms, or 5 ms for each 10 ms task. With caches that 61 other sites have
emptied, a small message costs about 0.2 ms at its two ends, and the tunnel adds a third. A handshake costs some 40 messages. So
a task may cause about 15 messages and no handshake. It caused 47 in the storm, 37 with hot items and 118 in the drain.

## Timeouts caused handshakes, which caused timeouts

| First message on a new connection; storm, 63 sites of one machine | In 65 s, before | In 56 s, after |
|---|---|---|
| Overlay packet; timeouts | 3,262; 3,731 | 1,614; 855 |
| Probe, mostly to a relay | 3,262 | 869 |
| Request for a body | 1,282 | 385 |
| All | 8,940 | 4,036 |
| Samples in libcrypto; in tasks | 21%; 19% | 12%; 25% |
| Tasks a second on 1,000 sites | 2,000 | 2,800 |

These changes were measured together. Overlay timeouts dial within a budget. A relay that only overtook a slow link no longer makes
a site believe in a partition, in which it probes every path through eight relays a tick. Small bodies come from ring neighbours.
The traffic then stayed on the overlay, where it was 55% of all messages, so a congested sender now allows late acknowledgements.

Before those runs, each needless offer of an overdue task went to three random sites. That opened 1,647 of 4,815 connections on one
host, and sorted the pool each time. Offers now go to ring neighbours.

## Elapsed time is not CPU time

Tasks took 11 to 18 times their CPU time, and every policy that weighs work against communication believed it. A tile of 192 KiB
seemed to be rewritten at 2 MB/s, so it was shipped after each task instead of being logged. A move seemed to cost a tenth of what it
did, and sites planned many times a round: the drain moved 55,000 items for 76,000 tile tasks. Hot items had 486,000 steals for
214,000 tasks.

`Platform::time_dilation` is that ratio, and these policies take it as an input.

| One host, `stencil --duration 6` (8,000 tile tasks) | Messages | Batches | Daemon CPU |
|---|---|---|---|
| Dilated plans, probes, lineage and flushes | 263,000 | 30,300 | 81 s |
| And a first burst that is protected for longer, and fewer candidates in a plan | 221,000 | 26,000 | 73 s |
| And dilated batches, receipts and steals | 177,000 | 14,700 | 57 s |

In `TimeDilation.SavesMessagesAndKeepsTheOutputDuringChurn` (simulated), all of it together takes the median site from 4,797
messages to 1,538.

On separate machines, that still left the drain at 129,000 moves. Its stalls emptied the cores, so the dilation fell, and plans gave
single tiles to random sites. The dilation now decays over a minute, and a dilated site plans a spanning collection only for a large
imbalance, among its peers and light sites.

| Drain on separate machines | Tasks | Moves | Messages | Late leaves of 476 |
|---|---|---|---|---|
| No dilation | 83,000 of 411,000 in 37 s | 55,000 | 9.8 million | 465 |
| Dilation | 400,000 in 131 s | 129,000 | 19.4 million | 357 |
| And those two changes | All in 111 s | 72,000 | 11.4 million | 146 |

## What remains

- The drain has five channel messages for each tile task, where compact parts would have one. Why its tiles are scattered so early
  was not traced. A regional plan sees too little of a scattered graph to gather it again.
- A tile is still flushed after about every second task, since the bound of 8 s on a replay is in elapsed time.
- Hot items still have 350,000 moved frames for 293,000 tasks, and 20 messages for each task.

## The threshold of 17 sites

From 17 sites on, the elements of a large collection had other directory shards than their creator, and a chain that creates them in
order waited for each. It requested them 32 ahead, which is two rounds of empty hot-item tasks. The window now grows with the run, to 512,
and is refilled by half. On one loaded host, 17 sites went from 53,000 to 116,000 and 125,000 updates a second, so the threshold was
removed. That has a price: 16 sites went from 142,000 and 167,000 to 122,000 and 138,000. Delegating whole blocks would avoid it, but
needs new state in failovers and checkpoints, and was not built.

## Failures and wrong guesses

- The scans of the view at each view were a suspect. They are about 2% of the samples, and remain.
- Fetching every body of up to 2 MiB from a ring neighbour unbalances the tree: 32 inputs took 4.3 transfers instead of under 3
  (simulated). Only a dilated owner does it now.
- Delaying every batch of a dilated site held up the grants of hot items: the time awaiting items rose from 34 to 310 s on one host.
  Only a backlog of tiles delays batches now.
- Protecting the first burst for 4 ms for each site did little. What matters is how long a site takes to start a worker, which it now measures.
- The system's OpenSSL configuration prefers P-384, whose key agreement is 25 times slower than X25519. That is the administrator's
  policy, and Neap still follows it.
- The benchmark's own counter files, written 40 times a second by each site, take 3% of a host. They were left alone.
