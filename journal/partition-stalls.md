# Stalls during and after partitions

On 12 machines, operations stalled for 30 to 51 s, often from the start of a partial partition. The proxies of
`tests/chaos` cannot show this: they hold bytes back, so TCP never retransmits. The reproduction used 12 sites in network
namespaces, 24 clients, and routes that drop packets for 14 s. Each column is one run.

| Partition | Before | After all three changes |
|---|---|---|
| Partial (4 sites from 4 others): longest operation | 21 s | 2 s |
| Two-way (2 sites from the rest): last stall ends after the healing | 7 s | 2 s |
| One-way (2 sites to the rest): the same | 10 s | no stall over 1.5 s |

The changes were not timed separately. Each has its own regression test.

1. **No relay was sought.** A search began only for a peer that the failure detector watches, or on a disconnect, which TCP
   reports after 20 s. In small simulated clusters most peers are watched. A direct path in continued use is now probed
   after 0.9 s of silence, and every 4 s otherwise, for links that fail in one direction. Probing on each retry would need
   a hook in every protocol; probing on the first send after a pause would triple the cost of a single message.
2. **The gateway repeated a request only after 15 s** if no interruption announced the loss, as for a reply or at a relay.
   A shorter timeout would repeat large transfers on slow links. It now polls every second, behind the transfer.
3. **TCP backed off.** After 14 s of loss, the next retransmission is due later than the 20 s timeout. A new message now
   replaces a connection that has had 5 retransmission timeouts in a row. A shorter `TCP_USER_TIMEOUT` would also reset the
   connections to a paused site whose receive window is full.

In the run after the changes, some operations lasted through the two-way partition (up to 17 s), and in the run before none
did. That is expected if the two sites held both replicas of a shard, which was not recorded.

## 5 to 8 s on 112 machines

`PartialPartition` in `tests/simulation/scale` repeats that run in the simulator: 12 of 112 sites are cut off from 36 others, in
one or both directions, while each site has a writing client. Each row adds to the one above, and has 8 runs; the fourth has 20.

| Change | Longest write | p99 | Time that a stencil loses |
|---|---|---|---|
| Before | 2.6 to 6.0 s | 0.5 to 2.4 s | 0.6 to 4.6 s |
| Answer through the relay that a message came by; probe at the first retry; after one broken link, probe each path on use (measured together) | 1.5 to 3.3 s | 0.1 to 0.3 s | under 0.2 s |
| The gateway's first poll after 0.25 s instead of 1 s | 0.8 to 1.8 s | 0.1 to 0.3 s | |
| Try the last working relay first, then each neighbour in turn together with a random member | 0.7 to 1.2 s | at most 0.12 s | |
| Probe a silent peer at most once a second | 0.8 to 1.4 s | 0.12 s | under 0.4 s |

Each broken link had cost about 2.4 s: 1 s until the poll, 0.4 s for a relay, and another poll because the reply went over the
direct link again. Recent neighbours were poor relays, since their links had often just broken too.

The last change was needed because one-way traffic was probed again and again: the busiest site of a join storm received 5,342
messages instead of 3,970, which failed `JoinStorm`. It now receives 4,246.

The price, measured before that change: with a round trip of 0.2 s and no broken link, the median site receives 10% more messages, and 36 relays are chosen
needlessly instead of 9. At 2 ms, the stencil's median message count changes by -1% to +6%. Real machines have not run this yet.

## 3.1 s after a kill among 420 sites

The guess was a slow failover in a storm of views. The simulator does not show one. In 19 kills during storms of 300 to 480
sites, of the leader, old sites and newcomers, every site had a view with both new replicas within 0.14 s. For 7 silent
machines it took at most 2.5 s.

The benchmark's stall was the longest gap between two commits of any site during the outage. A newcomer commits a task that
splits the tree, and then waits for the sealed mesh. With a 60 MiB mesh, that gap is 1.0 s in the simulator, with or without a
kill. The real run's links needed about 4 s for a full mesh of 256 MiB. That is the likely cause, but it is inferred: the run's
samples were not examined.
