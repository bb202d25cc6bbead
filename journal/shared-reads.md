# Placing by what tasks read

## Problem

Three measurements on one host showed that placement ignored reads. Tasks that each read a random 4 MiB item made 16 desktops receive ten
copies of the mesh. Cholesky on six sites sent 4.2 GB, where MPI sends 1.1. A ring whose tiles alternate between two collections sent 1,663 MB, against 271 in one.

## Shared items: a home by rendezvous hash

- **Asking which sites have an item** needs a directory of copies, and a round trip for each frame. Not built.
- **A filter of the body store in each steal request** helps only steals, and a frame names an item, not its digest. Not built.
- **A rendezvous hash of the item's name (built).** It needs no message, and is the same for the next program, whose reads then hit the home's cache.
  One home for each item is enough, since steals even out the loads. A thief takes the frames of one item together.

A creator does not know an item's size, so a site learns sizes from a microthread's first task. For that reason a frame is routed when it is about to fetch, and
not when it is created: a flat bag is all queued before any task has run. A frame stays once the frames that have left for its item, or the
run of consecutive frames on one item, would repay a fetch eight times. So an item that all tasks read moves no frame.

One host, 16 desktops and three servers on three cores, office links, 16 tasks of 10 ms for each of 128 items. Single runs, with correct answers.

| Meshes that the pool receives | `max_shared_fetch_share=1000` | Default |
|---|---|---|
| Random order | 9.7 | **2.5** |
| Zipf | 6.9 | 2.3 |
| Item order | 3.8 | 3.3 |

One mesh goes to the homes, each site fetches two or three items before it knows a size, and steals take the rest. Frames in item order are not routed, and each steal of theirs costs a fetch.
In the simulated storm on 40 sites, four seeds had 43.6 to 45.0% with routing and 44.0 to 44.9% without, and sent 1 to 15% less.

**Failure:** `neap bench shared-mesh` still received 9.5 meshes. Its splits and leaves are one microthread, whose short first tasks raised the limit on
concurrent fetches, so every leaf had begun to fetch before one had ended. The limit now stays low until a task has shown the sizes: 3.3 meshes of 64 chunks.

## Copies of private items: a loan from the owner

A logged task's inputs went to the backup, so each copy crossed two links. Halos avoid that by [loans](loans.md), but a copy arrives outside the channels.

- **The body in the grant** would get a loan with no new message. But it loses the tree of holders and the window of downloads, and the owner does not know that a reader wants only a range.
- **A copy with each token whose frame reads it** saves two hops too. It goes to the wrong site until the anchor's owner is known.
- **A reference to the owner's version** needs a second way to fetch in replays, and a pin against the owner's next write.
- **A requested loan (built).** The reader asks the owner's site while the task runs. Everything after the offer is the existing protocol. A late answer costs only the bytes.

Cholesky of 26 x 26 tiles on six simulated sites then sent 57 MB of log for 1,565 MB of copies. As with halos, the shard is lost if its primary and a lender crash together.

## Overlap

A site fetched only when it had nothing to run, so all frames of a step missed at once. And the shallowest frame ran first, so the next panel waited for all updates of the step.
Simulated Cholesky on eight sites with office links, after loans, mean of three seeds:

| | Efficiency |
|---|---|
| Neither | 53% |
| Frames that feed other anchors overtake by three levels | 56% |
| The copies of the next 16 frames are prefetched | 59% |
| Both | 63% |
| Both, with 48 frames | 63% |

With read edges, 48 frames gave 60% against 56% for 16, so that is the default. Three simulated nights were identical with and without the overtaking.

## Reads as edges

The readers of an item form a hyperedge, which costs one copy for each further site. A path through them in index order has as many cut edges if each site's
readers are consecutive, and makes a factorization's graph a grid. So the partitioner and the cost model did not change. Simulated, six seeds:

| Weight of a path's edges | Six sites, loopback: efficiency, copies, MB | Eight sites, office links |
|---|---|---|
| None | 69.6%, 1,393, 2,152 | 62.4%, 1,354, 2,069 |
| 0.03 | 71.7%, 1,243, 1,920 | 64.3%, 1,259, 1,935 |
| 0.15 | 71.2%, 1,189, 1,883 | 64.8%, 1,259, 1,937 |
| 0.4 | 70.1%, 1,127, 1,902 | 62.3%, 1,145, 1,878 |
| 1 | 66.6%, 935, 2,038 | 58.3%, 990, 1,773 |

**Wrong guess:** that the true weight would be best. It reaches 2.7 copies of a tile, fewer than MPI's layout, but only by moving most tiles after they have bodies,
and again as columns end. The weight is 0.125, which was chosen on this one program. On 24 sites it gave 43% against 40%.

What stands between 1.9 GB and the target of 1.6 is that tiles are created before any read is known. A cyclic layout would need no move, but the runtime would have to know the graph in advance.

## Collections that exchange tokens

Collections are joined once one has fed three anchors of the other in consecutive frames. A rule of mutual tokens would be more exact, but a token does not name
its sender's collection, and a site often has anchors of only one. The ring of 64 tiles on four sites now sends 474 MB in two collections and 254 MB in one (one host, 60 steps, single runs).
The rest is the two rounds before the join, and the moves after it.

## Scotch

Scotch 7.0.3 replaced recursive bisection in an experiment: `SCOTCH_graphMap` for a new collection and `SCOTCH_graphRemap` otherwise, with weighted sites, transfer prices as migration costs, and the same refinement afterwards.

| Graph, sites | Cut edges: own, Scotch | Cost of the model, Scotch over own | Anchors moved for one further site | Milliseconds |
|---|---|---|---|---|
| Grid 12 x 8, 6 | 28, 34 | 1.013 | 23, 23 | 0.6, 0.3 |
| Uneven grid 32 x 32, 24 | 289, 286 | 1.006 | 180, 154 | 9, 6 |
| Grid 90 x 90, 32 | 1,025, 939 | 0.998 | 469, 519 | 47, 69 |
| 2,000 random points, 32 | 570, 492 | 0.998 | 115, 163 | 38, 12 |
| Tree of 1,023, 32 | 133, 92 | 0.993 | 91, 385 | 11, 3 |

Three simulated nights on 26 sites took 205, 205 and 213 s with Scotch, and 203, 205 and 209 s without. It passes the unit tests of plans. But it crashed with a segmentation fault
when an anchor's old site was given as -1, for a site that must give up its anchors, until those were mapped to another site at no cost.

It was not adopted. It cuts large irregular graphs better and is otherwise equal, and would replace about 450 lines by 70. But it moves up to four times as many anchors on a tree, and a crash in it would end
every site that takes over the plan.
