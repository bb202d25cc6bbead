# The start and the tail of the night

Unless stated, figures are single runs on **one host** at a load of 10 to 60, with emulated links of 440 Mbit/s and 2 ms.

## Start

In a full night the largest forecast, which is the critical path, started last. The command took forecasts from both ends
of their order by size, twelve at once. They shared the link equally, so the largest got a twelfth of it. The guess that
starting it first would make it end early had never been measured.

The night's 60 terrains of 1.2 GB, with `--detach` on three cores, to six sites without workers:

| Submitted after, in seconds | First | Largest | Second | Third | Last |
|---|---|---|---|---|---|
| From both ends | 6.1 | 32.3 | 27.3 | 22.2 | 32.3 |
| **Five small ones, then by decreasing size, one large upload at a time** | 0.4 | 7.8 | 11.4 | 13.6 | 34.5 |

The link needs 22 s for all, and 5.1 s until the largest has crossed it. The gateway of so small a cluster also receives a
sixth of the backups. The two seconds that the last forecast loses are probably the round trips between large uploads.

Not built:

- A packed bed. It might be a third as large, but each task would spend an estimated 1% on unpacking it. The pool is busy
  during the upload, and has only a quarter of its sites by the end of it.
- Starting a program before all its inputs have arrived. Storms wet up to half of the tiles in the first round.

## Tail

One forecast of 8,044² cells with two members, under heavy rain for 150 s. Its files have 5.8 bytes a cell, as a night's do.
One site with three workers computed it, and the client had seven cores.

| | Output | Last planned round to the program's end | From there to the last file | Client CPU |
|---|---|---|---|---|
| Before | 366 MiB | 15.7 s | 11.3 s | 16.9 s |
| After | 238 MiB | 9.4 s | 5.7 s | 17.8 s |

The link needs 7.0 s and 4.5 s for each of the two stages. So of the 5.6 s that the second gained, 2.5 s come from the size. The
rest comes from ordering the output by bands of rows, so that compression, maps and writeback follow the download.

Bits for each cell of the four depth layers of a night's smallest forecast, calculated from its files:

| Prediction | 0, 1, 2 or 4 bytes | Bit planes of 8 words | Entropy, given the neighbours' widths |
|---|---|---|---|
| The row before | 41.9 | 31.0 | 26.8 |
| Both axes | 35.8 | **26.0** | 20.9 |
| Both axes, of the difference from the previous layer | 33.1 | 23.0 | 18.1 |

Each layer has its own thread, so the last row would decode ten layers instead of four. An entropy decoder would add to the
client's CPU time, which is already close to being the limit. Of that time, 47% is libdeflate and 25% libtiff's predictor.

Left: the output enters one catalog shard, and leaves it only once the program has ended. Reading it earlier would gain nothing,
because the same link carries it to the shard's backup. Spreading large outputs over all catalog shards would save up to 4 s, but
a result would then be lost with any one of them. If all forecasts of a night end together, their 1.1 GB take 20 s to download.

## In a full night

On **separate machines**, half of the cores were busy after 0.9 s, but only 45 to 60% until 15 s, and about 75% from 17 s. The cause
was not isolated. The last file was written about 4 s after the last task. The tail still lasted 19.5 s, while the last members ran.
About 40 forecasts, including the largest, were last seen running between 418 and 432 s of 444. By calculation their download
takes 15 s, so it would limit that tail even without late members. The large forecasts should end earlier than the others.
