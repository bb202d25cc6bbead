# Views, probes and relays with hundreds of sites

Figures are simulated unless marked "one host". Those ran 420 processes with only the membership layer and a model of
the replicas, on 32 cores shared with other work.

## Dissemination

A tree over the sorted list of sites shifts almost every edge when one site leaves, and each new edge is a TLS handshake.
The prefix tree of the random site ids changes only next to that site, so it was chosen. Every envelope carries a view
number, which gives catch-up with no gossip traffic.

At first the leader itself told each departed site. When 500 of 1,000 sites left, the busiest site sent 24.0 MB. With each
departed site told by its live predecessor, it sent 4.9 MB, and the drain took 493 ms instead of 453 ms.

## Relay probes caused a congestion collapse

The first search for a path tried up to three relays every 200 ms, and each retried request also dialled three members.
Every simulation passed, because the simulator charges nothing for CPU. On one host, a relayed probe cost up to two
handshakes, which delayed more replies, which started more searches: 75% of the samples were in libcrypto. That host's
OpenSSL configuration prefers P-384 (870 key agreements a second, against 21,500 for X25519), which made the effect plain.

Now a search tries one relay a tick, sites with an open connection first, and a site sends at most three such probes a
tick. After a late direct reply, relays wait until the end of a search. Retries dial other members only at the end of their
backoff. These changes were measured together. Time until all 420 sites list each other, one host, alternating runs:

| Run | Before | After |
|---|---|---|
| 1, quiet host | 2.4 s, 31 CPU s | 2.1 s, 23 CPU s |
| 2, busy host | not within 12 s, median 112 descriptors | 5.2 s, 20 descriptors |
| 3, busy host | not within 12 s, median 68 descriptors | 5.6 s, 21 descriptors |

On the quiet host, all sites knew of a killed site in 18 to 37 ms and of a killed leader in 68 to 80 ms (four runs each),
and of a stopped one in 2 s. An idle site used 0.07% of a core.

At that point, 200 simultaneous leaves took 3.1 s (quiet) and 5.7 s (busy), against 0.5 s for 500 in the simulator. Leadership
moved two and five times, and every site with a request connects to each new leader. The likely cause is those handshakes;
merging requests up the dissemination tree was the next step: see storms-and-drains.md.

## Who decides that a site is dead

A site that can send but not receive sees all its neighbours as silent. So the leader verifies silence itself, and only a
round trip counts as contact. A refused connection is believed at once, but only once for each process, so that a firewall
that rejects cannot make a site flap.

## Bugs found

A cold-start test with one site absent showed that a recomputable shard whose only live replica had lost its state still
counted as that site's shard, which left the site with no usable one until the grace period ended. The same replica would
have kept a graceful leave waiting. Such a shard now has no targets, and the leave reports that it is blocked.

The replication layer's random fault test (seeds 103683, 103707 and 104505) found a cluster that was stuck for ever: a new
site became the second voter before its id was synced, crashed, and came back as another site. Membership's own random test
missed it because its faults begin after the first joins. A site now announces itself only once its id is on the disk.
