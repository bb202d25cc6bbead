# The flood model as a dataflow program

## Problem

Dry tiles must cost no task. But a keyed frame needs a slot count on which all senders agree, and a tile cannot know
whether its neighbour will run.

## Decision

Each member has a chain of coordinator frames that selects the active tiles one round ahead, from the wet areas of an
earlier round and the storm tracks. A tile's frame always has a slot for each neighbour, and the coordinator fills those
of inactive neighbours. Halos go directly between tiles. The alternatives were not built: reading the neighbours' items
takes several round trips, and routing halos through the coordinator would put a member's whole traffic on one link.

The coordinator is anchored in the member's collection, because unanchored frames are stolen first. It handles two
tokens for each active tile and round, so a member on hundreds of sites would need a tree.

A tile keeps a film of up to 1 mm after a storm and still becomes inactive. That is exact only because a tile is
activated one round before water can touch it. Three mutations (a margin of 0 or 1 halo widths in place of 4, and no
look-ahead for rain) each fail the tests. 240 random scenarios with tiles down to one halo width equal the sequential
driver byte for byte.

## Tile size

CPU seconds of all processes with `--local --workers 1`, on one shared host under heavy load.

| 767 x 767 cells | Sequential | 768 | **384** | 192 | 96 |
|---|---|---|---|---|---|
| Two runs | 4.0, 5.4 | 5.5, 5.7 | 5.0, 4.8 | 5.8, 5.7 | 8.3, 8.2 |

| 170 x 170 cells, 8 members | Sequential | 2 x 2 tiles | **3 strips** |
|---|---|---|---|
| Three runs | 3.4, 2.1, 2.1 | 3.6, 5.9, 5.0 | 4.8, 4.2, 3.3 |

The second table is within the noise. Strips were chosen by count: 3 tasks and 4 halos a round, against 4 and 12.

Each task copies its tile into a padded patch and back, and derives the bed slopes again. Every tile has a halo of 17
cells, also towards neighbours on the same site. Deep halos only around site-sized blocks are not implemented.

## Bugs

- `outflow.csv` differed from the sequential driver's in the seventh digit. Each tile rounded its own share when a step
  straddled two intervals. The first comparison of files found it. Shares are now integer multiples, and never rounded.
- Generated variants of the rainfall file included spreadsheet day numbers (45415.75). They were refused only because the
  test's forecast was short: one of over 13 hours would have read them as seconds. They are now recognized and refused.
