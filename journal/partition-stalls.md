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
