# Moving the state once in a drain

## Problem

When all desktops left, each of five copies of the state moved to a random site that was about to leave too: 10 times the state with 40 desktops, and 15.4 times with 160 (real
processes on one host, 0.7.0). For 40 GB and five servers that is 410 s of the busiest link, and the drain has 300 s.

## Options

| Option | Why not |
|---|---|
| Prefer the successor that stays longest, at the leave | Each replica is copied once, but all desktops of one schedule leave in the same second. Their 80 GB then need 128 s, and every leave is late |
| Move all backups to the servers some minutes ahead | Five links would carry the logs and flushes of 420 working sites, and the second replica would still move during the leave |
| A standby copy on a server | It copies only values that stay unchanged, which a forecast's tiles do not |
| The site begins its leave early, by itself | It cannot know how much the others must send, and its supervisor would start it again |
| **The leader evacuates sites, earliest deadline first** | Chosen |

The leader goes backwards from the last leave time, and gives each site the latest start at which the staying sites' links can take its replicas. That paces sites with one leave time too, and needs no
state besides one flag for each site. It counts on a third of the links: checkpoint files add half, and a size in the view can be half of the real one. The price is that desktops stop working early, by 20 s plus up to
three times the transfer time: 212 s for the first of those that hold 20 GB.

A replica that is already on a leaving site stays there until that site's turn. Handing a shard to its backup copies nothing, so this costs no bytes.

## Results

Simulated, 40 desktops, five servers and 640 MiB of idle items (`full_drain_test.cpp`), in multiples of the state. The announced drains have links of 100 Mbit/s.

| | Announced, over 30 s | Announced, all at once | Unannounced, over 30 s |
|---|---|---|---|
| This placement alone: bytes sent; longest leave | 4.86; 16.2 s | 3.87; 5.7 s | 9.15; 2.3 s |
| With checkpoint files that follow the replicas | **2.79; 0.15 s** | **2.98; 0.15 s** | **4.30; 1.6 s** |

With 420 desktops that leave in five minutes, and 40 GB and the links both scaled down by ten, the pool sent **3.19 times the state**. The longest leave took 0.1 s, and nothing rolled back (one simulated run; the state is idle).
On one host, `neap bench drain --sites 12 --servers 3 --announce-leaves` with 128 MiB had right answers, and nine leaves of at most 0.14 s. It has not run on separate machines.

The simulation in which 200 of 420 sites leave unannounced in 30 s now passes: the latest leave takes 1.78 times its allowance, against a limit of 2 and 6.3 before. So some unannounced leaves are still late.

## Drains that nobody announced

If the servers take over when a share f of the desktops remains, a replica is copied 1 + ln(1/f) times. The target of 4 times the state would need f above 0.7. But a drain of 200 of 420 looks
the same until it stops, and it would end with half of the working sites' backups on five servers. So a drain is evident only from f = 0.5 (`drain_evidence_share`). The simulated drain of 40 desktops
sends 4.43 times the state with that value, 4.12 with 0.4, and 3.75 with 0.3 (one run each). The value was left, since the night's drain of 200 of 420 would be evident for its last 74 leaves with 0.3.

## Suspension

Servers spill what their memory cannot hold, so a program that does not fit is slow, and fills their disks with two more copies. Programs must be suspended in the order of their deadlines, but their records are in 32 catalog shards.

| Option | Why not |
|---|---|
| Each catalog shard has a 32nd of the memory | A large program would never fit |
| Each program reacts to the shards' sizes in the view, after a delay by deadline | Sizes lag by the time to load a checkpoint, so all would resume together. Small shards and logged items have no size there |
| **Large programs publish their deadline and size in the view** | Chosen: each shard computes the same answer |

The first program always runs, and suspensions begin only during a drain or when the pool loses memory. (The first version needed the drain to outlast the final checkpoint, and so
suspended nothing when four real desktops left within 4 s.) Otherwise a pool that spills by design would run its programs one at a time. A running program may await a named item from a suspended one, so
after ten minutes without a task it no longer holds the others back.

## Overloaded voters

`OverloadedVoters` gives each voter about 50 messages and replies a second, while 48 of 100 sites leave. No view was committed for two minutes, and the leavers gave up.

| Change, cumulative | Effect |
|---|---|
| Leavers repeat requests after up to 5 s, and probe each voter every 6 s | None. This was the guessed cause |
| Counting the messages | 60% were relayed probes, half of them from sites that were not leaving. A search sends a dozen, and one relay that wins a race makes its site probe every path |
| Relays in one of 16 searches after a failed one | No view for two minutes: the first searches alone filled the queues |
| Longer searches after a failure, with three relays; all requests back off | Views resume, and 2 of the first 3 seeds fail |
| A search for a voter tries one relay, at its end, and a relay to a voter is no sign of a partition | 3 of 4 seeds pass |
| Leavers probe and read every 20 s | All 4 pass, in 75 to 250 s |

The voters stay saturated throughout, so this is near the limit. In a pool of over 64 sites, a broken link to a voter or an always-on site now costs 1.5 s instead of 0.3 s.
