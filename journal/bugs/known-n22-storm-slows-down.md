# N22: a join storm stalled once, and slows down on 1,000 sites

**Found by** the benchmarks in [storms-and-drains.md](../storms-and-drains.md#not-solved) and [program-start.md](../program-start.md).

**The stall.** A storm of 420 sites on one host, with one kill and one freeze, stood still for 30 s at a load average of up to 267. Its answer
was right. It was seen once, and not run again. Two causes of stalls in congested pools have been fixed since,
[repeated checkpoint transfers](checkpoint-traffic-stalls-drain.md) and
[busy sites that were taken for dead](failover-of-many-records-never-ends.md), but neither is known to be this one.

**The fall.** On 1,000 sites, throughput fell from 6,000 to 4,000 tasks a second as they joined. All shared 128 cores, so a late newcomer added
messages but no core. A task's 19 to 28 messages took about as much CPU time as the task.

**Status.** Open. It is a matter of speed, and no fix was tried.

**Test.** None fails. A simulated site has its own core, and `JoinStorm.NewcomersAreBusyWithinOneSecond` passes on 1,000 of them.
`Churn.AJoinStormSurvivesCrashesOfTheLeaderAndOfASeed` passes too. Only `neap bench join-storm --sites 1000` has shown the fall.

**Why there is no expected failure.** A simulation with the measured CPU costs of messages does not reproduce the cause. It ran the benchmark's stencil of
256 tiles while 16 sites grew to 125, the ratio of the benchmark's cores to its sites. A task's messages rose from 3 to 10, but the CPU time of all sites for each
task rose by only 5% once the joins had ended, and the fall needs 50%. Some rise is inevitable with two tiles on a site, so a limit that this run misses would be
arbitrary. The same run with 1,000 sites was stopped at 3 GB of memory. The stall has no known trigger.
