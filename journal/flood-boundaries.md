# Edges, tides, inflows and voids

## Problem

Each of these gave a wrong forecast with exit code 0. An open edge was a free fall, which drew a river down by half a metre
1 km upstream, and drained inflows and tides sideways. The sea started dry and ran up the shore as a bore. An inflow line put
water on a levee. Three NODATA cells dammed a river.

## Open edges

An outlet's water surface is now parallel to a slope that the tool measures once. The kernel needed little; the slope did.

| Slope | Verdict |
|---|---|
| Of the last two cells | Rejected by analysis. Noise or a rounded elevation makes it 0, which is now a dam. Beside an oblique bank it is the bank's. |
| Of the water surface behind the outlet | Rejected by analysis. Its only steady state is that of the last two cells. |
| **Between the lowest points of the first and last third of a profile of 36 cells, which follows the thalweg in a valley** | Within 6% in depth with noise of ±5 cm on a slope of 0.001, and 9% with ±10 cm on 0.0005 |

What the first version got wrong:

- A channel at 36° was 13% too shallow near the edge. The outside cell has no transverse flow, and the bank factor
  (flood-channels.md) applied to the outlet too. Both lower its friction, and the slope now cancels them.
- A river that met a NODATA outline at a grazing angle was 22% too shallow, because a staircase lets water out that would
  have entered again. With the net discharge it is 6%. A channel of five cells with vertical banks is still up to 14% too deep
  near a diagonal outline.
- With a fixed 0.0001 at low points that rise, a strip behind a gully on real terrain ponded 0.26 m deep. Such a point
  now gets the slope of its last six cells, if they fall.
- A profile that crossed a bowl and climbed its far side looked like a falling valley, and let 5% of the rain out.

## Initial and permanent water

Both are runs of cells along rows, so a forecast without a stage pays nothing. The first round of a patch adds the initial
water to its own cells and its halo as it loads them, which needs no extra exchange.

Closing every face that the sea touches would turn a river with an upstream stage into a lake. So only the outline that is
contiguous with the stage is closed, up to the edge that faces it, and water that would still drain is refused.

## Inflows

Weights by conveyance need a slope and a roughness at the line. Critical flow needs neither and is a lower bound of the level,
so it never wets a bank too early. The cells are chosen in each round, from that round's discharge.

## Voids

Interpolation was rejected: a void in a channel and one in a levee both have two high and two low sides, and the wrong guess
is a dam or a breach. Refusing every void would refuse buildings. So a void is refused if water must rise 0.5 m to flow around
it, or around a slightly wider one, and a smooth bed leads away on both sides. The last condition exempts the pits of rough
terrain, but also channels that fall by over a quarter of their depth in a cell, which get only the warning.

## The Froude limit

The flag is the top bit of the stored peak depth, so the state stays at 14 bytes. It is tested once a round, with the cell's
own depth and not the face's: a pool behind a weir is right as it is.
