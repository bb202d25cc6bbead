# Join storms and drains

Real processes ran on one 32-core host that was shared with other work, at load averages from 17 to 280, once each. Their
times are therefore weak evidence; the counts of connections are better. A temporary patch logged the first message to
each peer.

## Handshakes are the cost

The guess was the handling of views: a view for each join, O(sites) work for each, and the planner. It was wrong. In a
420-site storm, all of Neap's own code had 9% of the daemons' samples, and libcrypto 53%.

| Change | Workload | Before | After |
|---|---|---|---|
| Requests up the tree, referrals, slower routine views, direct pushes only after a failure, and 500 ms instead of 20 ms before a deferred message asks the leader (measured together) | `join-storm`, 420 sites, time scale 0.25 | 586 daemon CPU s in 49 s, first commit p95 6.9 s | 381 CPU s in 26 s, 2.6 s |
| A request is overdue, and dials other sites, only after 10 ms for each site | 1,000 sites start at once | 31,534 connections, ready in 23 s | 19,804, 9.8 s |
| At most 4 accepts in a pass of the event loop | `drain`, 420 sites | 19 false suspicions, longest leave 27 s, p95 2.7 s | 1, 6.3 s, 3.4 s |

After the first change, membership opened 10% of a storm's 19,134 connections, steal probes 39%, shard channels 37% and
bodies 14%.

With the host's load average above 100, 1,000 sites needed 63 s, and a storm with two crashes passed its 80 s timeout.
Connections timed out in the seed's backlog, and the seed still ran their handshakes. It now closes them at once; the
next run, at a load average of 95, was ready in 15 s.

## One mechanism off at a time

Simulated, one seed, with no CPU cost for handshakes. 400 sites join 20 at once. The tree has 20 ms tasks that read a
sealed 2 MiB item; the stencil has 3,600 tiles and 50 ms tasks. Messages are those received.

| Tree | 95% have committed | Task seconds until 3 s after the joins | Views | Messages, median | Busiest site |
|---|---|---|---|---|---|
| All mechanisms | 0.25 s | 1,194 | 8 | 166 | 3,455 |
| Blind stealing: any site, every 1 ms | 0.35 s | 1,183 | 8 | 164 | 3,479 |
| No lifelines | 0.80 s | 1,094 | 8 | 157 | 3,873 |
| No hints | 0.25 s | 1,192 | 8 | 167 | 3,502 |
| No backoff | 0.25 s | 1,195 | 8 | 166 | 3,432 |
| One view for each join, unpaced | 1.50 s | 938 | 409 | 362 | 5,032 |
| Bodies only from the owner | 0.45 s | 153 | 8 | 118 | 5,075 |
| Requests straight to the leader | 0.40 s | 1,174 | 8 | 164 | 4,035 |
| No referrals | 0.25 s | 1,187 | 8 | 169 | 3,625 |

| Stencil | 95% have committed | Utilization in the next 5 s | Messages, median | Connections |
|---|---|---|---|---|
| All mechanisms | 0.50 s | 0.894 | 1,206 | 19,355 |
| Blind stealing | 0.50 s | 0.953 | 1,142 | 25,004 |
| No lifelines | 2.75 s | 0.923 | 1,601 | |
| No hints | 0.45 s | 0.715 | 1,137 | |
| No backoff | 0.45 s | 0.893 | 1,338 | |

Blind stealing does not collapse here, and balances the stencil better: while work is plentiful, a random victim usually
has some. It opens 29% more connections, and it never stops probing in an idle pool.

| 200 of 420 leave at once | Until the last exit | Views | Messages, median |
|---|---|---|---|
| All mechanisms | 0.45 s | 18 | 216 |
| One leave at a time, unpaced | 10.5 s | 1,308 | 1,751 |
| Requests straight to the leader | 0.15 s | 12 | 195 |

## Tried and dropped

| Attempt to open fewer connections for stealing | Connections | Stencil utilization |
|---|---|---|
| Half as many neighbours | not counted | 0.894 to 0.860 |
| Keep a neighbour while it stays in its interval of the ring (gradual storm) | 22,673 to 21,690 | 0.946 to 0.937 |
| Busy and registered thieves follow a hint with probability 32 / sites | 19,355 to 20,245 | 0.894 to 0.865 |

Each new leader started with full token buckets, so a drain of the oldest sites, which keeps moving the leadership, took
732 views. With empty buckets after a graceful transfer it takes 232. The price: when the oldest 500 of 1,000 sites leave
at once, the drain takes 2.6 s instead of 1.1 s.

## Not solved

program-start.md has the later work on both problems.

The busiest site still handles 16 to 35 times the median on real processes, and 22 to 49 times in short simulated storms.
It is no longer the leader that matters: in the simulated storm, 98% of the busiest site's messages were replication and
shard channels. About three sites of each program get a channel from almost every shard. They are probably the owners of
the module and of the shared items, and the coordinator; grants and reports would need a tree, as bodies have.

The 420-site storm with one kill and one freeze gave the right answer, but took 94 s and 1,029 daemon CPU seconds, with a
first commit p95 of 25 s and a stall of 30 s, at a load average of up to 267. The cause was not found. The kill hits the
submitter's site, so every shard may be connecting to its successor at once.
