# N22: a join storm stalled once, and slows down on 1,000 sites

**Found by** the benchmarks in [storms-and-drains.md](storms-and-drains.md#not-solved) and [program-start.md](program-start.md).

**The stall.** A storm of 420 sites on one host, with one kill and one freeze, stood still for 30 s at a load average of up to 267. Its answer
was right. It was seen once, and not run again. Two causes of stalls in congested pools have been fixed since,
[repeated checkpoint transfers](bug-checkpoint-traffic-stalls-drain.md) and
[busy sites that were taken for dead](bug-failover-of-many-records-never-ends.md), but neither is known to be this one.

**The fall.** On 1,000 sites, throughput fell from 6,000 to 4,000 tasks a second as they joined. All shared 128 cores, so a late newcomer added
messages but no core. A task's 19 to 28 messages took about as much CPU time as the task.

**Status.** Open. It is a matter of speed, and no fix was tried.

**Test.** None fails. A simulated site has its own core, and `JoinStorm.NewcomersAreBusyWithinOneSecond` passes on 1,000 of them.
`Churn.AJoinStormSurvivesCrashesOfTheLeaderAndOfASeed` passes too. Only `neap bench join-storm --sites 1000` has shown the fall.
