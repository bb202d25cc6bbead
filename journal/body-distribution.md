# Distributing large sealed items

## Problem

256 MiB reached 24 separate machines in 10 times one transfer, against a target of 3. The guess was that the holders did
not pipeline. They did: 16 sites on one host with emulated links took 2.4 transfers. The machines' tunnel had half the
nominal rate, which accounts for 4 to 5. The rest is probably the stall timeout, which was not confirmed on machines: 64
items had a window of 1 MiB each, so a chunk waited for over 1 s, and its download then asked the owner for it again.

## Design

A site's downloads share one window. A slow request is probed instead of repeated, and a failed holder is replaced by
another holder before the owner. Chunks carry the owner's checksum. `src/memory/body_exchange.h` has the protocol.

## Choice of sources

A binary tree loads half of the uplinks twice, so it needs two transfers. The hope was to approach one by also fetching from
the previous holder, which forms a chain. Simulated, 420 sites, one item of 63 MiB, with the time to spread the frames:

| Source of each chunk | Transfers, window of 6 chunks | Of 12 |
|---|---|---|
| The tree parent | 2.6 | |
| Parent or predecessor, whichever has fewer open requests | 3.1 | 4.4 |
| Either at random | 2.9 | 2.8 |
| At random, unless one has 4 (or 6) more open requests | 3.1 | 2.3 |

Mixing won in one setting of six, and a source with few open requests is often one near the root, on which all others depend.
The tree was kept. One more finding: a holder on the owner's own site made that site send 3.5 copies, so such a holder is
no longer used as a source.

A download that gets under 170 Mbit/s alternates between its parent and the parent's neighbour, which takes a subtree
away from a slow holder. Its gain was not measured alone.

## Result

`SealedInput.*`, simulated: the time in which 400 of 420 sites each get from their first request to their last input.

| 63 MiB | Transfers |
|---|---|
| One item | 2.1 |
| 32 items, on two versions of the scheduler | 2.3 and 2.6 |
| One item, with two holders near the root slowed to 100 Mbit/s | 4.0 |
| One item, with two such holders losing power | 4.3 |

The first version of the two fault tests chose sites by index, and could hit only leaves.

With 32 items, a tenth of the sites had no frame after 1 s, so from the program's start it took 4.2 transfers. That is the
scheduler's part.

`neap bench sealed-input --sites 24 --duration 2 --task-ms 20 --link-mbit 1000 --link-rtt-ms 2`, on one host, one run each:
3.3 transfers before and 2.3 after, with the other commits of the same hour. Separate machines were not measured again.

The link model let bulk messages wait behind all background data that was reserved at the receiver, up to 64 ms here, which
TCP does not do. It now gives them half of the link.
