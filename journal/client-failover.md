# When a client gives up on a site

## Problem

A client must leave a paused or silent site within about a second. A 64 MiB put takes over 5 s on a 100 Mbit/s link and
must not look like one. A site can also answer its client while it is cut off from the rest of the cluster.

## Options

| Option | Result |
|---|---|
| A timeout for each attempt, scaled by size | Not built. The size of a reply and the link rate are unknown, so it is either slow to fail over or restarts long transfers. |
| Send each request to two sites | Not built. It doubles the traffic of every upload. |
| Pings in the same queue as data | Simulated: an 8 MiB put on a 2 Mbit/s link (34 s of transfer) fails over, and then misses its 60 s timeout. |
| Pings as control messages | Simulated: the same put keeps its site and is sent once; a paused site is left in under 1.3 s. But a site that is cut off from the cluster holds the client for the whole timeout. |
| The same, and the pong says whether the voters answer (chosen) | Simulated: the put through a cut-off site completes in under 10 s, shard failover included, for 300 of 300 seeds. It costs one view synchronization a second on each site with an active client. |

The client moves only when another site has answered better, so it never restarts a transfer for want of an alternative.
It sends nothing but a ping to a site that has not answered one. That costs a round trip on the first request, and lets
a write to an unreachable cluster fail as "changed nothing" instead of "outcome unknown".

## Check on real processes

One overloaded host, six sites, one client that was given one address, 8 threads of put and get, and 60 threads of
submit, wait and remove, for 22 s. The client's site was paused for 5 s, another was killed, and a third left. All
17,876 read-backs and 894 outputs were right, with no error. The one thread that was timed stalled for over 0.3 s once:
0.94 s, at the pause. This was one run.
