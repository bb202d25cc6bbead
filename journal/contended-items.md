# Contended items: the owner refers frames to the item

## Problem

Only `update` and `accumulate` on private items left a hot item in place. Every other form moved it for each change, and a move takes a save and a transfer, twice.
On one host with office links and 16 arrays of 32 KiB, chosen by Zipf's law, 0.7.0 ran these at the same rate on 4, 16 and 64 sites:

| Form, with tasks of 0.3 ms | Updates a second at 0.7.0 |
|---|---|
| A tile task with a `CommutativeWrite` of a boundary | 430 to 470 |
| `update` of a named item; `accumulate` | 280 to 360; 440 to 1,600 |
| Read, then write a named item, from one program for each site | 100 to 171 |

A task holds a commutative write from start to end, so the tasks on the hottest array, 30% of all, are serial: 11,000 a second is the limit of the first form.
One worker runs 3,333 transactions a second.

## Options

| Option | Why not, or its result |
|---|---|
| Run the task on a stale copy, and send the difference | A commutative write is any function of the old value, so its bytes do not say how to repeat it. Not built. |
| Validate write sets at the owner | The next transaction of a chain waits two hops for the verdict, and each commit revokes all read copies. By estimate under 150 a second for each chain. Not built. |
| A site keeps the item while it has work for it | In a stencil each site has one step at a time, so the item still visits every site in every step. Not built. |
| Requesters guess that an item is hot, and send frames to its probable owner | Each of 1,000 sites learns only by fetching the item. A named item's owner may be a catalog shard. The conversion of undeclared writes works this way, and remains: see below. |
| A home chosen by a hash of the item | The home may be outside a verified run's sites, and one remote request would take an item from all of its users. Not built. |
| **The owner answers with a referral** | One mechanism for private and named items, and for all programs. It adds no replicated state, so a wrong decision costs a hop and nothing else. |

Accumulations of named items need no home: they got delta permissions. Range writes did not, since depths do not order those of different programs. Catalog shards grant none, and pass the
item to the first requester. So the name table and the parts of large values never meet deltas, and the salvage after a recovery already handled deltas in work shards.

## Results

**Simulated**, on one-worker sites with office links, in single runs of 16,384 updates of 0.3 ms (32,768 for `accumulate` and `update`), start included. The simulator charges no CPU time for daemons here.

    hot_items_simulation_test --gtest_filter='Sites/*'

| Updates a second | 4 sites | 16 | 64 |
|---|---|---|---|
| Tile with a commutative write, private; named | 8,150; 6,710 | 8,390; 7,150 | 6,300; 5,850 |
| `accumulate`, private; named | 11,900; 11,600 | 31,700; 30,600 | 103,000; 83,400 (65,536 updates) |
| `update`, private; named | 10,700; 10,900 | 34,800; 29,100 | 81,200; 74,700 (65,536 updates) |
| A chain of plain writes | 3,870 | 6,460 | 5,540 |
| Transactions | 2,730 | 2,870 | 2,640 |

The falls at 64 sites are the start, in which each tile fetches its array once, and 64 programs read copies before they learn. They are 8% for transactions, so "never falling" does not strictly hold.

On **one host**, with all sites on three cores that compilers also used, in two runs of 4,096 updates. A nominal 0.3 ms took 0.4 ms there, which allows 2,500 transactions a second.

| Updates a second | 4 sites | 16 sites |
|---|---|---|
| Private `update` | 2,770 to 3,300 | 1,660 to 2,050 |
| Named `update` | 1,900 to 1,910 | 1,000 to 1,050 |
| Private; named `accumulate` (one run) | 5,000; 4,020 | 2,240; 1,460 |
| Tile with a commutative write (one run) | 2,670 | 2,870 |
| A chain of plain writes (one run) | 2,070 | 1,940 |
| Transactions | 1,240 to 1,370 | 950 to 1,060 |

With tasks of really 0.3 ms and 16,384 transactions, 4 sites reached 1,720 a second (one run), and 16 sites 1,140 to 1,360 (four runs), on those shared cores. So the target of 2,000 is met only
in the simulator. The old build had 129 on 4 sites under the same conditions.

## What each change gained

| Change, in this order | Simulated gain |
|---|---|
| Referrals, with no rule for an owner's own frames | Tiles on four real sites: 470 to 700 a second only |
| Of two shards that both have waiters, one gives way | Tiles: 4,450 on 4 sites, but 455 on 16 |
| A referred keyed frame stays mobile, and plans leave gathered anchors alone | Tiles on 16 sites: 455 to 8,500 |
| Plans also leave them alone for 2 s after the last has arrived | The chain on 64 sites: 605 to 4,630 |

`random_program 7 10 200` on six sites (`ContendedPrivateItemsRunAtATenthOfTheWorkersRate`, limit 7.9 s; the range is of six seeds):

| Change | Time |
|---|---|
| Referrals alone | 23.4 s (one seed) |
| A join reads ahead the items that its tokens name; without referrals that gives 12.0 to 12.7 s | 7.2 to 8.2 s |
| A frame follows four referrals from one shard, not one | 7.1 to 7.7 s |
| An update that needs a second item takes its own along | 6.4 to 6.8 s |
| The same without referrals for tasks that read a private item and write a range of it | 7.1 to 7.6 s |

The original check of that bug, on six real sites, went from 63 s to 7.4 s.

## Failures and wrong guesses

- **The first version still ping-ponged.** An owner's own waiters queued behind a remote writer, so the item came back, and there the other shard's waiters did the same.
  If they always followed instead, one writer that needs the item once would move a whole group of tiles. An order of the shards settles it.
- **Gathered tiles scattered again.** What a shard knew of an anchor stayed behind, so at a former home the frame fetched the item, and all others followed it. And the planner saw only an overloaded site.
- **Chains of transactions are not hot by any local count.** Four chains made 25 changes a second of the hottest array, spread over four shards. The item's move count tells a shard, when the item returns, how often it has moved meanwhile.
  The threshold for referrals is therefore low, and only the refusal of thieves needs an item that changes faster than it could move.
- **Contention was not the main cause of the known bug.** Its barrier read 200 items, each after a round trip.
- **An overloaded host had a second, slow state.** With a load average of 90, 16 sites fell to 240 to 780 transactions a second. The items were then under the fixed rate of 100 changes a second that keeps
  thieves away, so 21,000 frames were stolen and referred back. That rate now falls with the shard's save time. In alternating runs at a load of 43, the fixed rate gave 656 and 1,316 a second with 3,594
  and 246 stolen frames, and the new rule 1,227 and 1,359 with 199 and 104. It was not measured again at a load of 90.
- The conversion of an undeclared commutative write to an update looked redundant. Without it that form falls from 6,460 to 3,900 changes a second, since referred frames do not run in batches. It stays.
  So does `--move-frames`, which also moves frames with plain writes, although the default now equals it in its one test.
- Twelve of the first 100 new fault seeds failed `linearizability`. The history recorder had ignored the further calls of a batch, which could not touch a named item before.
- `neap::Referral` existed in the membership layer too. Only the test of the wire format includes both headers, and noticed.

## What remains

- A tile that writes two boundaries, or another in each step, still moves them. So do tasks over 4 ms, which then lose at most half of their serial rate.
- Homes are where the queue happens to end. Two hot arrays can share one, and nothing separates them.
- Named items have no relay tree, so rounds in which every site reads and accumulates them load the owner's link. Their accumulations are not fused.
- 7 to 10% of the transactions on real sites run twice, because the tasks of different programs overlap in one site's workers.
