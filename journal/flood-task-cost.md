# What a tile's task costs beyond its updates

## Problem

On separate machines, the night's tasks took 1.22 to 1.29 times the sequential cost of their owned updates. Halo cells
explain 1.05.

## Method

Separate runs on the shared host differ by 20%. So both versions of the model were linked into one process, which alternated
rounds of the benchmark's sample with tasks of 16 wet tiles of 768² cells, including their halos. Ratios still vary by 2%
between processes. All figures are from **one host** with AVX-512.

| Time of an owned update, relative to the first version's sample | Tiles | Sample |
|---|---|---|
| Before | 1.14 to 1.17 | 1 |
| Halos in the item and taken from the row buffers; 14 bytes a cell | 1.08 to 1.12 | 0.98 to 1.02 |
| Row buffers in a huge page | 2 to 3% less | 1% less |
| Prefetches spread over all steps and two loops | 2% less | 1% less |

The changes of the second row were not timed separately. A tile now costs 1.09 to 1.12 times the current sample: 5% halo cells,
about 3% for packing and copying halos, and 2% for small pages, which went away with the tiles in huge pages. Workers share
bodies through memory that has none. On three storm scenarios of 2, 9 and 16 tiles, tiles took 1.04, 1.06 and 1.04 times the
sequential driver's useful time, and their owned updates exceeded its count by at most 0.4%. So dry rows cost nothing that the
driver does not pay.

**The gain did not show on separate machines.** A full night with these changes still had a ratio of 1.22, as a tenth-size night
had before them. So most of that ratio has another cause. In a profile there, interrupts and system calls took about 4% of a
worker's samples. The suspect for the rest is the daemon and the network on sibling hyperthreads, since the sample is timed without
them: on one host, its update takes 1.05 ns at best and 1.4 to 1.7 ns under load. That was not tested.

## Bytes

- A tile sent its received halos to its own next round, in a token of up to 620 KB that was decoded, encoded and copied through
  the daemon. They are now unpacked from the old item into the new one.
- The two discharges have 24 bits each, so a cell takes 14 bytes and not 16.
- West and north halos need 16 cells, not 17.
- Bit planes of eight words shrink halos from 2.47 to 2.08 bytes a cell. A second difference along either axis gave 2.11 and
  2.20. Extrapolating from two rounds gave 1.65, but needs three more stored halos.
- A tile of over 800 columns has two strips, and repeats as much as two tiles. Avoiding such widths lowers the night's
  calculated halo work from 5.3 to 4.7%, with the same number of tiles. Strips of 1,200 columns would give 4.4%.

## What gained nothing

- Subtracting the old state's edge from the new state's, just after a row was stored, took 2.4% of the worker's time, with or
  without prefetches. The loads probably waited for the row's stores. From the row buffers, it takes 1.2%.
- Non-temporal stores or prefetches of the state. With no prefetches at all, tiles take 11% longer, and the sample 9%.
- A software pipeline of three stages over the friction's square roots, on AVX-512 and AVX2.
- Fewer operations. Deleting four multiplications, with wrong results, changed nothing, and deleting one of the three square
  roots gained 4%.
- Skipping the friction of dry blocks was not built. Only 11 to 22% of the computed blocks are dry, in runs of about two.
