# A drain stalls the voters' disks, and the leavers exit with the only copies

**Found by** the independent test of replication at 7f9a980. Two of five sites left with 640 MB, and the others wrote 30 MB/s. Both
exited after 10 s for lack of a quorum, and some shards stayed unavailable.

**Cause.** Catch-ups filled the voters' disk queues, every Raft reply waited behind an unsynced write, and a leaver took 6 s without an
answer for absent voters.

**Fix.** A voter confirms a heartbeat or a read at once, and only its acknowledgement of entries waits for the disk. A leaver with no answer
probes the voters. While a majority of their processes answers, it waits up to two minutes for a leader. Under a supervisor, a stop that has
lasted four minutes saves the replicas to disk, a minute before the unit would kill the site.

Raft's writes still share the disk queue, so views are slow during such a drain.

**Test.** `GracefulStop.LeaversWaitForVotersWithSlowDisks` fails at 7f9a980. No test waits for the four minutes.
