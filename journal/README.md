# Journal

Each entry records one design decision: the problem, the options with their numbers, and the attempts that failed. Its figures are
those of its own time; [docs/](../docs) describes the current product. In entries from before release 0.2.0, "checkpoint" can mean what is
now a *flush*. [bugs/](bugs) has one file for each bug, and [all-bugs.md](all-bugs.md) their states.

## The night

- [The full night in the order of least slack, and 1,000 sites](full-night-by-least-slack.md)
- [What the night's flushes and checkpoints are for](night-flushes-and-checkpoints.md)
- [Which members run when](night-order.md)
- [Two rounds between exchanges of halos](two-rounds-per-exchange.md)
- [The workers' excess on the night's machines, and the uploads](worker-cycles.md)
- [The full night with two runs and with active backups](full-night-with-both-designs.md)
- [Fewer cycles for each cell update](night-cycles.md)
- [Output in blocks on the disks of the pool](result-blocks.md)
- [An eighth of the night after concurrent verification](eighth-after-concurrent-runs.md)
- [The workers' excess, and the admission of members](night-waiting.md)
- [What the night's bytes are, and how few they could be](night-bytes.md)
- [The benchmark says where the time went](time-table.md)
- [Small tiles only for a pool that needs them](flood-tile-size.md)
- [The figures that were published before 0.8.0](figures-before-0.8.0.md)
- [The eighth of the night on 52 separate machines](night-on-desktops.md)
- [Scheduling a night of stencils](night-scheduling.md)
- [A simulated night that predicts desktops](night-simulation.md)
- [Measuring the night on desktops](night-benchmark.md)
- [The night's outputs](night-correctness.md)
- [Rounds, tiles and halos of the night](flood-night.md)
- [The start and the tail of the night](flood-start-and-tail.md)
- [What a tile's task costs beyond its updates](flood-task-cost.md)
- [Why tasks take 1.6 times the sequential time](task-time-ratio.md)
- [Feeding a desktop's cores: parallel loops inside a task](parallel-loops.md)
- [The stalls of a spanning member](member-stalls.md)
- [Runs at 420 to 1,000 sites](runs-at-scale.md)
- [1,000 sites on 128 cores](thousand-sites.md)
- [What the fixes since 0.3.0 cost](cost-of-fixes.md)
- [Three trade-offs, measured on a small night](trade-offs.md). *The switch for compression has been deleted*
- [Baseline](baseline.md)
- [How the benchmarks measure](benchmark-method.md)

## Replication

- [Moves without a stall, and replays side by side](precopy-and-replays.md)
- [Active backups as they were built](active-backups.md)
- [The ring of active backups](backup-ring.md)
- [One transfer scheduler, and checkpoint files that cross a link once](transfer-scheduler.md)
- [Active backups: a model, an assignment and a build plan](active-backups-model.md)
- [Flushing less while a program can absorb a stall](flush-slack.md)
- [How a primary feeds its followers](replication-log-stream.md)
- [Which disk may resume a shard](replication-recovery.md)
- [Replicating tiles by lineage](lineage.md)
- [When to flush](flush-interval.md). *Revised by flush-slack.md*
- [Loans: the sender as the second holder](loans.md)
- [Halos, moved tiles and the cost of a crash](message-stubs.md)
- [Hiding the save of a token](speculation.md)
- [Standbys for durable shards](standbys.md)
- [Channel messages wait for their sender's view](channel-view-fence.md)
- [Shards move whole and are never retired](shards-are-never-retired.md)
- [End-to-end checksums, and repair by rollback](checksums.md)
- [What `under_replicated_shard_count == 0` rests on](status-safety.md)

## Checkpoints and recovery

- [The loss bound while sites leave one after another](checkpoints-under-rolling-leaves.md)
- [Checkpoints on disk](checkpoints.md)
- [Continuing without lost machines](recovery.md)
- [Disk storage](disk-storage.md)
- [Golden files and released data directories](format-versions.md)
- [What the end of a program guarantees](program-end.md)

## Audits, verification and retries

- [Verification by active backups: the daemons, disputes and their tests](active-backup-verification.md)
- [Running the two verification runs at the same time](concurrent-verification.md)
- [The program coordinator as a state machine, and the migration of its records](program-state-machine.md)
- [The cost of required audits](required-audit-cost.md)
- [One service that runs a task again](repetition-service.md)
- [Audits, quarantine and verification](audits.md). *Its successive verification runs are superseded by concurrent-verification.md*
- [Failed and overdue tasks](retries.md)
- [Misconfigured and failing desktops](bad-desktops.md)

## Membership and churn

- [The storm and hot items on separate machines](storm-on-separate-machines.md)
- [Churn on 2,000 simulated sites](two-thousand-sites.md)
- [Moving the state once in a drain](announced-drain.md)
- [Distant sites](distant-sites.md)
- [Failing over a site whose disk has stalled](stalled-disks.md)
- [Raft with disks that may be old](membership-consensus.md)
- [Views, probes and relays with hundreds of sites](membership-scale.md)
- [The old disk of a sole voter](sole-voter.md)
- [Two of three voters restart without the third](voter-witness.md)
- [Where a leaver's tiles and shards go](leaves.md)
- [Join storms and drains](storms-and-drains.md)
- [Stalls in drains and after crashes](drain-and-crash-stalls.md)
- [The drain of 420 real sites](drain-of-420-sites.md)
- [Stalls during and after partitions](partition-stalls.md)
- [The schedule runs in a supervisor process](schedule-supervisor.md)

## Scheduling

- [Placing by what tasks read](shared-reads.md)
- [Native peers, baselines and the examples' limits](native-peers.md)
- [A queue of programs in each catalog shard](program-queue.md)
- [Equal shares for projects, and superseded forecasts](projects.md)
- [Outdated hints hid the last frames of an urgent program](urgent-hints.md)
- [One cost model for the placement of anchors](placement.md). *The switch for pairwise balancing has been deleted*
- [Stealing: which frames move, and from whom](stealing.md)
- [Untuned programs: frames go to their items](item-affinity.md)
- [Starting a program on a large pool](program-start.md)
- [Flat bags and wide fan-ins](flat-bags.md)
- [Fused tasks: short frames run their descendants inside the worker](fused-tasks.md)
- [Commands and programs other than the night](other-shapes.md)

## Shared memory

- [Contended items: the owner refers frames to the item](contended-items.md)
- [Barriers on many sites](barrier-reports.md)
- [The body store, shared bodies and data sets](body-store.md)
- [Distributing large sealed items](body-distribution.md)
- [Range reads, and reads of named items](partial-and-named-reads.md)
- [Hot items: frames go to the item, and run there in batches](hot-items.md)
- [Rounds on hot items: relay trees, early releases and batched accumulations](hot-item-rounds.md)
- [Hot items on separate machines: handshakes, stragglers and one owner](hot-item-handshakes.md)
- [A write that waits for a dead reader](blocked-writes.md)
- [Reclaiming absent elements](element-reclamation.md)
- [The memory cap](memory-cap.md)

## The cost of a task and a message

- [Fusing keyed frames](keyed-fusion.md)
- [Reductions](reductions.md)
- [The cost of a task](task-cost.md)
- [The daemon's CPU time, and a token's delay](daemon-cost.md)
- [The daemon's cost for a stencil task](stencil-cost.md)
- [Keeping a worker busy, and its outputs uncopied](output-blocks.md)
- [How tasks and results cross between site and worker](worker-ring.md)
- [Network transport](network-transport.md)
- [Packing words on the wire](word-packing.md)

## Workers and the SDK

- [Verifying each run of a job, and reading runs before the end](verification-of-each-run.md)
- [Commands and Python functions as tasks](command-tasks.md)
- [C and Fortran kernels](fortran-kernels.md)
- [The SDK's API](sdk-api.md)
- [Making a task a function of its inputs](module-state.md)
- [Three instruction set variants with the same bits](module-variants.md)
- [Confining a module, and suspending its tasks](worker-sandbox.md)
- [The race check](race-check.md)
- [Tools for program authors](author-tools.md)

## Clients and operation

- [The Python package](python-package.md)
- [The history says why a night was slow](usage-history.md)
- [When a client gives up on a site](client-failover.md)
- [Client latency and large puts](client-transfers.md)
- [A write of unknown outcome can follow another client's delete](late-write-of-unknown-outcome.md)
- [The history of programs and sites](event-history.md)
- [Finish estimates](finish-estimates.md)
- [The installed product](installed-use.md)

## The flood model

- [The direction of a river is decided only where its fall is clear](flood-river-direction.md)
- [A name of a detached forecast belongs to one catchment](flood-names.md)
- [The flood kernel](flood-kernel.md)
- [The flood model as a dataflow program](flood-dataflow.md)
- [The time step of a member that spans sites](flood-time-step.md)
- [Edges, tides, inflows and voids](flood-boundaries.md). *Its rules for a river's direction are superseded by flood-river-direction.md*
- [Channels that are oblique to the grid](flood-channels.md)
- [Continuing a flood forecast](flood-cycle.md)
- [Boundaries, gauges, arrival times and detached forecasts](flood-forecaster.md)
- [Trusting GDAL less with input files](flood-input-files.md)
- [Stale and lost forecasts](stale-forecasts.md)

## Testing

- [An independent check of referrals and named deltas](check-hot-items.md)
- [An independent check of keyed fusion](check-keyed-fusion.md)
- [Independent check: checkpoints that survive moves, precopies and replays on several sites](check-moves-and-checkpoints.md)
- [An independent check of placement by reads](check-placement-by-reads.md)
- [Check: flood tasks of several rounds](check-rounds-per-task.md)
- [An independent check of transfers, repetitions and suspension](check-transfers-and-repetitions.md)
- [An independent check of scheduled leaves, drains and suspension](check-drain.md)
- [An independent check of result blocks and the program queue](check-result-blocks.md)
- [Changes to existing tests in 0.8.0](changed-tests-0.8.0.md)
- [Assumptions about dependencies that did not hold](dependency-assumptions.md)
- [An independent check of the body store, data sets and stalled disks](check-body-store.md)
- [An independent check of concurrent verification](check-concurrent-verification.md)
- [Simulator](simulator.md)
- [Fault simulation of whole clusters](fault-simulation.md)
- [Fault points in 100,000 seeds](fault-point-counts.md)
- [One table of tuning parameters](parameter-table.md)
- [Sanitizers and protocol models](sanitizers-and-models.md)
- [Fuzzing and invalid input](fuzzing.md)
- [Local clusters and tests on real processes](local-clusters.md)
- [Chaos test on real processes](chaos-test.md)
- [An independent check of the promises](independent-check.md)
- [Independent check on 106 machines](final-check.md)
- [The last check of 0.7.0](final-check-0.7.0.md)
- [Changes to existing tests in 0.4.0](changed-tests-0.4.0.md)
- [Changes to existing tests in 0.5.0](changed-tests-0.5.0.md)
- [Changes to existing tests in 0.6.0](changed-tests-0.6.0.md)
- [Changes to existing tests in 0.7.0](changed-tests-0.7.0.md)

## Bugs and leads

- [All bugs](all-bugs.md)
- [Listed limits that break no promise](design-limits.md)
- [Further leads of the tests of 03b4256 and later changes](leads-0.7.0.md)
- [Leads in execution, memory, workers and clients](leads-execution.md)
- [Leads of the independent tests of the forecast](leads-forecast.md)
- [Leads in the catalog, storage and recovery](leads-storage.md)
