# Continuing a flood forecast

## Problem

At one gauge and time, one night gave 0.42 m and the next 0, because each started dry.

## States

- **What is saved.** Depths alone would stop every river at the start of each night, so discharges are saved too, with their
  exact bits. A round ends exactly at the save time. Split and unsplit runs then differ only in their time steps.
- **All tiles run that round.** An inactive tile can hold a film of up to 1 mm, which the balance would otherwise lose.
- **How a state enters.** Writing it into each tile's item would need a task for each tile, and halos before the first round.
  Instead the first round receives one halo that covers the tile too. The kernel needed no new path.
- **The file** is cut into parts of 64 by 64 cells, whatever the tiling, so its bytes are the same in all modes, and a tile's
  input is a selection of parts with no repacking. GeoTIFF was rejected: the faces need one more row and column than the
  terrain, and float32 cannot hold a depth exactly above 2 m.
- **Its name has the time.** A fixed name would be moved to `.previous/` before the next night could read it, and a repeated
  night would find its own output.

## Losses

Subtracting in every step would slow the kernel for everyone, or double its variants. Losses are applied once a round,
behind one test for each row.

The first version took them from the depth when a row was loaded. The sequential driver was right, and tiles had a volume
error of 78%: halos travel as changes since the row was loaded, so a neighbour never learned of the loss. Now the loss comes
from the rain at the load, and from the depth just before the store.

## A series for each member

Members whose tides start at different levels cannot share one list of submerged cells. The highest level would fill a polder
behind a dike for all, and the lowest would let the others surge in. Each gets an initial flow of its own instead.
