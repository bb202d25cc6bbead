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
