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

## Packed inputs, and cheaper result files

An eighth of the long night should take 130 s, so the 30 s of the upload and the 12 s or more of the download now matter.
All figures are from **one host** at a load of 50 to 70 on 32 cores.

| Roofline, for a client with 90 MB/s and 8 cores | Before | After |
|---|---|---|
| Upload: terrain with halos, and 60 modules of 1 MB | 1.4 GB, 15.5 s | 0.48 GB, 5.3 s |
| Download, one member, scaled from the table below | 1.1 GB, 12 s | 0.32 GB, 3.6 s |
| Client CPU for the files, one member, scaled likewise | 10 s | 4.5 s |
| Download, eight members | 12 s | 12 s |

### Upload

The earlier objection to a packed bed was that each task would unpack it. A task that unpacks into a private item would send
the raw bed to its backup and to the other members. So the runtime packs: the client encodes, the catalog never looks inside,
and a shard that obtains a copy decodes it once. Backups, checkpoints and the fetch after each move shrink too. A holder keeps
both forms, because it serves the packed one: 1.3 bytes a cell more.

The codec takes differences of the bit patterns along both axes, and compresses their byte planes with Zstandard.

| Terrain | Generated | Tidal marsh | Gully | SRTM | Catchment in NODATA |
|---|---|---|---|---|---|
| Bits a cell | about 10 | 14.3 | 15.3 | 7.9 | 7.8 |

It packs 230 MB/s and unpacks 600 to 900 MB/s, so unpacking costs a daemon about what receiving the saved bytes did.
Inputs had also been left out of the client's direct routes, so the gateway's link carried all of them besides its own backups.

The night with `--detach`, to six sites without workers, at 720 Mbit/s and 2 ms, alternately:

| Submitted after, in seconds | Largest | Last | On the sites' disks |
|---|---|---|---|
| Before | 4.6, 6.2, 5.7 | 23.4, 28.7, 29.6 | 3,524 MiB |
| Packed, and direct routes | 1.7, 2.5, 3.6 | 8.3, 12.8, 13.7 | 956 MiB |

Those two changes were measured only together. One thread then packed no faster than the link sent, and small forecasts waited
mostly for round trips. With four packing threads and three times as many cells of small uploads in flight, the last forecast
was submitted after 9.0, 8.8 and 8.7 s, against 12.0, 12.0 and 12.1 s in alternate runs. The client's CPU time is now 10.5 s
instead of 6.7 s. How much of the remaining 3.5 s above the roofline is the host's load is not known.

### Tail

The files must keep their bytes, which fixes libdeflate at level 1. The rest could go: libtiff's scalar predictor, compressing
dry blocks and equal layers repeatedly, and one thread for each layer. GDAL now writes only the header, rows of blocks are
encoded on eight threads, and libtiff appends them. A test compares the bytes with GDAL's. With one member, the maximum and
all percentiles are equal, so a part sends a marker for a repeated layer.

| `collect` after heavy rain, three runs | Output | Client CPU, with 0.15 s of start-up |
|---|---|---|
| One member of 2,000² cells | 16.9 MB, then 5.0 | 1.15 to 1.28 s, then 0.59 to 0.67 |
| Eight members of 1,200² | 6.6 MB, unchanged | 0.55 to 0.57 s, then 0.45 to 0.48 |

The second row is the gain of the encoder alone. libdeflate is now 44% of the time, and unpacking 12%. `finish_tile` and
`compute_statistics` run their bands in parallel loops; that gain was not measured.

Left: with many members, the download is still the limit if all forecasts end together. By the table further up, prediction
across layers with an entropy coder would save 30%, and add to a client CPU time that is about as long. Staggered ends
would hide nearly all of it. The output still passes through one catalog shard, and each forecast uploads the same module.
