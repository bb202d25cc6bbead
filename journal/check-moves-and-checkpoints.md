# Independent check: checkpoints that survive moves, precopies and replays on several sites

The check was of P1, P3, P4 and P8, on real processes of **one host**, by someone who had not written these changes. It lasted a quarter of an hour, and found no break.

## Stencils

`hashed_ring 24 40000 600 2500` ran on five one-worker sites with links of 200 Mbit/s and 2 ms, and `max_progress_loss=4s`. Three times, a site joined and a random one left. Then a further site began to leave,
and 50 to 500 ms later all sites were killed and restarted. Each output was compared with that of `--local`.

| During the second leave | Runs | Longest leave | Tasks before the last leave; in the checkpoint | Result |
|---|---|---|---|---|
| Nothing | 1 | 1.1 s | 4,539; 4,314 | Right |
| The leaver is killed | 2 | 1.0 s | 5,894; 5,496 and 5,414; 4,964 | Right |
| Another site is killed, and returns after 2 s | 2 | 2.6 s | 7,238; 6,621 and 5,816; 5,452 | Right |

Each program was still in its first attempt before the power cut, and ended in its second. No site exited by itself, or failed an assertion.

## Forecasts

    neap bench night --sites 8 --duration 4 --verify --link-mbit 200 --link-rtt-ms 2 --crash-interval 10 --power-cut 18:3 --site-option=--set=max_progress_loss=6s

All 60 outputs were right after 83 s on three cores, and none of three leaves was late. There were 95 rollbacks of runs, all to a checkpoint. The oldest of those was from 10.2 s, which is 7.8 s before the cut and so over the
6 s that the run had set. The eight sites were overloaded, and a program that makes no progress takes no checkpoint, so this neither shows nor excludes a break of the bound. A run of three times the work had not ended when the check stopped it after 113 s.

## Not covered

- Killed processes keep their unsynced writes.
- No counter was read to confirm that a detached part, a precopy or a replay on several sites occurred in these runs.
- Of the code, only the changes to the catalog's checkpoint round and schedule and to `PartRecorder` were read. Those of the precopy and the replays were not.
