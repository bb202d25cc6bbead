# A simulated night that predicts desktops

The earlier simulated night had one worker a site, free daemons and an invented task graph. Its test expected an eighth to be
over 92% busy, while 52 real machines of seven workers reached 17% efficiency. A scheduler cannot be developed against that.

## The model

`simulate_night` compiles the flood program's own coordinator, tiling, storms and time steps, and replaces only the tile's task.
The first plan was to extend `storm_ensemble`. That would have needed a second copy of each rule that selects active tiles.

| Quantity | Value | Source |
|---|---|---|
| Wet cells | Each of a tile's 64 parts, from the first rain on its centre | 16,800 useful seconds, against 18,000 measured |
| Largest depth, and so the time step | 1.1 m x (t / 1,200 s)^0.68, up to 4.5 m | Four sequential runs; the limit gives about 3,400 rounds |
| Task time | 1.75 ns an update, times 1.19, halo cells included | 21 ms for a wet tile, and 1.3 times the sequential time |
| State; halo | 16 and 4 bytes a wet cell | `state_bytes` of a `--local` run; [flood-night.md](flood-night.md) |
| Daemon | 60 us a message, 4 us a KiB, 130 us a task, 5 us a token | A guess, then raised by about 40% to approach one run on four machines |
| Links; speeds | 711 Mbit/s and 2.7 ms; a ratio of 1.7 between machines | Measured; assumed |

## Against separate machines

Single runs with the scheduler of release 0.1.0, and no churn. The eighths have `--length 24000`.

| Pool | Efficiency, simulated | Measured | Makespan, simulated | Measured | Sent, simulated | Measured | Daemon CPU, simulated | Measured |
|---|---|---|---|---|---|---|---|---|
| Eighth, 52 x 7 | 18.6% | 17% | 249 s | 288 s | 261 GB | 213 GB | 3,020 s | 2,549 s |
| Eighth, 52 x 2 | 50.6% | about 49% | 319 s | 349 s | 310 GB | 265 GB | 3,623 s | 3,638 s |
| Eighth, 52 x 1, daemon costs x 2 | 26.2% | 25% | 1,236 s | about 1,325 s | 503 GB | about 480 GB | 11,400 s | about 17,000 s |
| The same, x 3 | 16.3% | | 1,979 s | | 594 GB | | 19,800 s | |
| Member, 4 x 7 | 40% | 44% | 63 s | 87 s | 12.0 GB | 9.9 GB | 143 s | 134 s |
| The same, tiles of 800 | 34% | 27% | 73 s | 131 s | 10.0 GB | 11.6 GB | 109 s | 144 s |

- With 7 workers, half of the forecasts ended within 103 s, as they did within 100 s on the machines.
- The first guess of the daemon's costs gave 21% and 55% in the first two rows.
- **The one-core row is a fit, not a prediction.** It uses `--daemon-cost-factor 2 --daemon-interference 2`; the second stands for
  the tunnel. A factor of 3, which matches the measured CPU time for each byte, was tried first and left the workers far too idle.
- The member's machines were slower than the model's: 1,010 and 1,060 sequential seconds against 697. Its workers were 62% and 43%
  busy there, and 61% and 48% in the simulation.

## Wall time

The simulation spends 240 to 280 us on each task on a loaded host, nearly all of it in the runtime's own code, whose profile is flat.
mimalloc, a larger thread cache and huge pages gained nothing measurable. Looking up the checksums of the modelled bodies lowered
hashing from 19% of the samples to 5%.

`--round-stride K` simulates one round for K, with K times the task time, halo bytes, round trip and fixed daemon costs. The
runtime's timers do not scale, which is the likely reason that it overrates a pool that waits for tokens.

| Stride | 52 x 7 | CPU minutes | 52 x 2 | CPU minutes |
|---|---|---|---|---|
| 1 | 18.6% | 8.7 | 50.6% | 10.3 |
| 4 | 22.7% | 3.1 | 50.0% | 3.9 |
| 8 | 24.3% | 2.0 | | |

Those times still include the hashing.

## The full night

The full night was then measured three times at 47c9845, on 420 sites of four workers. The simulation had one member a
forecast, no verification and a free kernel. It now has ensembles with their own storms and the final statistics, `--verify`, and CPU time outside the daemon
for each message and byte. `kFullNightMachine` holds the new constants. The tests keep the old ones, so that their timing is as it was.

| Constant | Value | Source |
|---|---|---|
| Sequential time; task time | 1.47 and 1.39 times those above | Fitted to the third run's 115,300 s, and to its workers' 1.29 s for each of those |
| Daemon | 60 us a message, 2.6 us a KiB, 500 us a task | 4.5 ns for a flushed byte was measured on one host. The rest is fitted to 0.14 s |
| Kernel and tunnel | 100 us a message, 6.5 us a KiB | The sum is fitted to 0.22 s. **The split is a guess**, which no measurement separates |
| Hypervisor and idle kernel | 3.5% of each core | 2.5% and 1% were measured |
| Halo bytes | 0.8 times those above | Fitted towards 342 GB of channels |
| Links; speeds | 1 Gbit/s before packing, and 3.5 ms; a ratio of 1.4 | Assumed |

The constants were set from the unverified runs before the last default run was simulated, so that column is a prediction. Simulated runs use the engine of
47c9845, seed 41 and `--round-stride 4`. The eighth has 52 sites and one member, and its bytes are multiplied by 8. Its shares of core time cover the whole run, and the measured ones end at 90%.

| | `--no-verify`, measured | Eighth, simulated | 420 sites, simulated† | Default, measured | Eighth, simulated |
|---|---|---|---|---|---|
| **Makespan** | **194** and 241 s | **188 s** | **184 s** | **463 s** | **464 s** (481 s†) |
| Efficiency | 48.8 and 40% | 51.5% | 50.0% | 24.7% | 24.3% |
| Sequential work | 52.0% | 51.5% | 50.0% | 50.5% | 48.6% |
| Further time of workers | 14.9% | 15.4% | 16.1% | 13.3% | 15.1% |
| Daemons | 7.1% | 7.1% | 6.8% | 6.9% | 6.9% |
| Kernel, tunnel and hypervisor | 13.8% | 14.3% | 13.0% | 13.6% | 14.2% |
| Idle | 12.2% | 11.7% | 14.1% | 15.7% | 15.1% |
| Workers awaiting tokens | 8.6% | 5.3% | 4.2% | 9.7% | 4.7% |
| Task time in parallel loops | 31% | 21% | 21% | | 24% |
| Messages for each sequential second and execution | 390 | 352 | 347 | 380 | 357 |
| GB of flushes; channels | 460; 342 | 474; 394 | 501; 421 | | 1,056; 808 |
| GB of checkpoints; log; audits | 164; 136; 62 | 159; 73; 47 | 12; 60; 47 | | 374; 140; 89 |
| The largest forecast is saved; the last file | 191; 194 s | 179; 188 s | 174; 184 s | 459; 463 s | 460; 464 s |

† Before the correction of checkpoints below, and with task times 2% lower. The 420 sites took 35 minutes and 18 GB. The eighth of that build gave 183 s and 51.2%, so
the eighth stands for the whole. A verified night on 420 sites was stopped unfinished after 28 minutes.

**It reproduces** the shares of core time, most of which were fitted, and without fitting the 8.2 million tasks, the flushes, the checkpoints, and the reason for the default's tail:
the largest forecast ends last, 164 s after the median one, in the measurement and in the simulation. The agreement of 464 with 463 s is luck, as the 481 s show.

**It does not reproduce:**

- The run of 241 s. That had twice the stolen time, and one result that took 24 s to save.
- Half of the waiting for tokens, and a third of the parallel loops. With a stride of 1 these are 6.4% and 23%. Modelled tasks have no jitter, and a busy host delays no daemon.
- Half of the log, partly through the stride: a stride of 1 gives 103 GB.
- The uploads, which end after about 10 s instead of 13 to 24 s, since the client generates no terrain. Nor does it pack bytes, or model memory or workers' start.

### Wrong guesses

- **All modelled bodies had equal bytes.** Checkpoint blocks are named by their hash, so checkpoints cost a sixth of the measured bytes. The total still matched, since halos were
  too large. Bodies now have distinct contents, which depend only on the task, so that audits and second runs agree.
- **A stride multiplied the round trip and the cost of every message.** But most messages at a stride of 8 follow the time or the bytes. That gave 268 s, with daemons at
  0.26 s. Now only tasks, halos and the runtime's delays for a round are scaled, and each task is charged three messages for each skipped round. Strides of 1 and 4 then gave 50.9 and 51.2%.
- **The simulator has no hot spot.** Its largest symbol has 6% of the samples. Huge pages gained 7% in one pair of runs. A stride of 4 takes 150 to 200 s against 450 s, and a stride of 8
  about 135 s, since views, flushes and heartbeats remain. The large saving is the eighth.

### Why cores wait

Simulated eighths without verification, on the engine of 47c9845, with seed 41 and, after the semicolon, seed 1. Each row changes one setting.

| Setting | Makespan, s | Workers awaiting tokens, % | Task time in parallel loops, % |
|---|---|---|---|
| Defaults | 188; 184 | 5.3; 5.7 | 21; 23 |
| A round trip of 0.2 ms, and 10 Gbit/s | 184 | 5.5 | 23 |
| Equal speeds | 189 | 4.6 | 22 |
| `max_backfill_thread_count=1` | 190; 183 | 6.0; 5.4 | 14; 14 |
| `lead_exponent=0` | 190 | 5.5 | 23 |
| `lead_exponent=0.3` | 188; 188 | 4.6; 6.9 | 22; 24 |
| `part_count_exponent=0.4` | 189 | 5.3 | 22 |
| `spanning_interference=3` | 187 | 4.8 | 20 |
| `coupled_share_ratio=32` | 186 | 4.3 | 22 |
| `min_relative_gain=0.02` | 185 | 3.3 | 21 |

No setting gains more than the 2% by which equal runs differ, so no default changed.

- **The wait for tokens is not the network's.** It stays with a link that is ten times as fast. So a part waits for a neighbour that has not yet computed. A finer threshold for plans
  lowered the wait most, in one run, which points to unequal loads of the parts. I did not trace it further.
- **A third of the parallel loops is deliberate.** `compute_task_limit()` gives backfill half of a site's workers, whose loops then use the other cores. Without that rule the night is
  no shorter. The model charges a helper only 2% of a task, so on real machines the rule may cost more.
- **The parameters do not make large members end early.** With any `lead_exponent`, the four largest forecasts end in the last 15 s. At 420 sites, under 30 cores await tokens until 110 s, and
  about 160 from 147 s on.
