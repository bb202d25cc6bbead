# How a primary feeds its followers

**Problem.** One mechanism must carry small commits and gigabyte catch-ups over a messenger that can lose messages, on
links from 20 Mbit/s up, without stalling commits at each epoch change. Times below are simulated (1 Gbit/s, 2 ms round
trip). The rejected options were reasoned about, not built, so they have no numbers.

## Loss detection

- *Resend on timeout.* Rejected: a 4 MiB record takes 1.7 s at 20 Mbit/s, so any timeout that suits a failover resends
  data that is only slow, which makes the next timeout certain.
- *Probe on timeout* (chosen). An empty segment queues behind the data, and the receiver reports a gap only if data was
  lost. A 40 MiB batch at 20 Mbit/s has 0 retransmissions. Log streams and channels share this code.

## Fencing

- *An epoch in every message.* Rejected: both ends would wait for the same view after each replacement of the backup.
- *An epoch only in the request that opens a stream* (chosen). The follower closes the stream when its view names another
  primary. Whoever is promoted is a follower that the old primary requires, and it has closed the stream by then.

## Catch-up

- *Copy the map and queue later batches.* Rejected: it keeps overwritten bodies alive and sends them in vain.
- *Walk the live map, and forward changes to the keys already passed* (chosen). The longest commit during a 250 MiB
  catch-up is 10 ms. The walk has a 2 MiB window because other shards share its connection.
- To skip what a returning replica holds, each write has a 64-bit version, from a counter with a random start. Hashing the
  values would read every byte on the event loop. With 1 of 100 records changed, 1 value is sent.

## Incomplete replicas: not built at first

[drain-and-crash-stalls.md](drain-and-crash-stalls.md) has the later design.

After a crash, commits wait for a whole copy: 40 ms for 100 kB and 840 ms for 100 MB, of which 800 ms is the link. Resuming
commits before the bodies arrive would remove that term, but it breaks the invariant that either named replica can be
promoted. A paused backup followed by one crash of the primary would then lose saved writes, unless the view names the
predecessor as a third holder and recovery merges two partial copies. It matters from about 100 MB a site on 1 Gbit/s, or
10 MB on 100 Mbit/s, where the stall reaches a second.
