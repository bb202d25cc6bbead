# Three trade-offs, measured on a small night

## Problem

Each of three choices gives up something, so both sides exist (`src/platform/trade_offs.h`).

| Default | Other side | What the other side could gain |
|---|---|---|
| A batch carries net effects | `--ship-each-write` | Less repeated work after a crash, and a smaller batch ahead of each token |
| Items move to a frame that writes them | `--move-frames` | No transfer of bodies |
| Raw bodies | `--compress` | Fewer bytes on a slow link |

`--ship-each-write` cuts a batch at the end of each event loop turn that changed something. Writes still merge while four
batches are in flight. Updates and lone commutative writes go to their item under either setting ([hot-items.md](hot-items.md)).

## Measurements

    neap bench night --sites 8 --duration 8 --link-rtt-ms 2 --link-mbit 1000 --max-crashes 0 --site-option=--compress

The night has 48,337 tasks and about 50 CPU seconds. The rows with kills use `--variant kill --max-crashes 2`. The rows
ran alternately, three times, and every output was correct. The host had 32 cores and a load of 15 to 65, so makespans
are noisy; bytes and CPU time are more reliable. Bytes are those of messages, not of compressed frames.

| Mbit/s | Kills | Option | Makespans, s | Daemon CPU, s | Sent, MB |
|---|---|---|---|---|---|
| 1,000 | 0 | none | 11.6, 9.6, 10.5 | 17.3 to 19.1 | 1,533 to 1,727 |
| 1,000 | 0 | `--ship-each-write` | 9.8, 10.0, 12.1 | 23.0 to 25.0 | 2,848 to 2,921 |
| 1,000 | 0 | `--move-frames` | 14.6, 10.5, 13.7 | 18.6 to 20.2 | 1,523 to 1,717 |
| 1,000 | 0 | `--compress` | 9.8, 10.5, 13.7 | 19.3 to 20.8 | 1,533 to 1,623 |
| 1,000 | 2 | none | 11.5, 20.4, 12.4 | 18.5 to 22.7 | 1,630 to 1,859 |
| 1,000 | 2 | `--ship-each-write` | 13.6, 11.8, 11.9 | 25.3 to 27.3 | 2,938 to 3,047 |
| 100 | 0 | none | 26.0, 27.7, 27.0 | 20.4 to 22.4 | 1,066 to 1,088 |
| 100 | 0 | `--compress` | 36.9, 26.4, 26.4 | 23.9 to 30.3 | 1,226 to 1,553 |

The runs of 20.4 s and 36.9 s are not explained. Their workers were busy for 66 s and 106 s instead of about 52 s.

## Decisions

- **Net effects.** Shipping each write costs 1.7 times the bytes and a quarter more daemon CPU. It gained no time outside
  the noise, with or without kills.
- **Items move.** A collection element that was never written belongs to the shard that created the collection, so with
  `--move-frames` every frame that creates a tile goes there and must be stolen again. The median night is 31% longer.
  The option wins where many frames write one item and a second one: the simulated `migrate` workload of 64 writers
  rises from 292 to 2,721 changes a second (`Contention.FramesWithTwoWritesMoveToTheItem`).
- **Raw bodies.** Compression was expected to win at 100 Mbit/s, but the median gained only 2%, within the noise, for a
  fifth more daemon CPU. Programs with more compressible items were not measured.
