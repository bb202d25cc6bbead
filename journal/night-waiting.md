# The workers' excess, and the admission of members

With both runs at the same time, the verified eighth took 500 s on **separate machines**, against a limit of 285 s. Workers awaited tokens for under 1% of the
time in every phase. Workers took 1.198 s for each sequential second and execution, where the budget is 1.09, and flushes and checkpoints were 252 GB before packing.
So the questions were where the 0.198 goes, and whether starting fewer members would shorten the night.

**The excess has no large part, and 1.09 is out of reach while tiles are hashed. Admission could gain about 7%, and neither version of it gained anything.**
The one change that landed makes the kernel itself 6 to 11% faster.

## Where the workers' time goes

All times in this section and the next are from **one host**, an Intel Xeon with AVX-512 and 1.25 MB of L2 cache a core, at a load of 20 to 100 on 32 cores. The same work
varied by over 10% between runs, so only shares of a profile and variants that alternate in one process are compared.

### Counted

The tiles of seed 41 for one member of each forecast, with every cell wet. The largest forecast has 117 tiles of 800 x 703 cells.

| Tiling | Tiles | Computed updates for each owned one | Halo cells received for each owned one |
|---|---|---|---|
| `task_ms = 5` | 1,059 | 1.074 | 0.104 |
| **The default, 10** | 521 | **1.049** | 0.066 |
| `task_ms = 20` | 265 | 1.060 | 0.039 |
| The default width, and twice the height | 297 | 1.039 | 0.047 |
| The default width, and four times the height | 201 | 1.035 | 0.038 |

Larger square tiles repeat *more*, since a tile of over 800 columns has two narrow strips. About 0.03 is the block of 16 columns beside each strip, which no height removes.
The length of a round is part of the output, and cannot change.

### Profiled

`perf` sampled the workers of two sites with one worker each, on 2,687 x 3,464 cells in 20 tiles under the night's storms, and the sequential driver on the benchmark's timed member.
The stepping kernel had 79.6% of the workers' samples, and 87.2% of the driver's time. If an update costs the same in both, an undivided task takes 1.049 x 87.2 / 79.6 = 1.15 times the sequential time.

| For each sequential second | | Source |
|---|---|---|
| Halo cells | 0.049 | Counted |
| Checksums of the old state, the new state and the bed | 0.043 | Profile |
| Extracting, packing and unpacking halos | 0.036 | Profile |
| Interrupts, switches and page faults | 0.021 | Profile |
| Copies, and clearing the row buffers | 0.014 | Profile |
| The worker's runtime | 0.007 | Profile |
| What the driver pays too, such as its own interrupts | -0.020 | The difference from 1.15 |
| Audits | 0.017 | The eighth's counter, 682 s, which is elapsed time |
| Parallel loops, and all else | 0.031 | The remainder to 1.198 |

The last row is plausible. With two tiles on three busy cores, the kernel's share fell from 80 to 73%, so a divided task costs about 9% more, before its repeated rows. Clearing 1 MB of row buffers
for each range and spinning were the largest rises that could be named. In the eighth, helpers had 20% of the task time although workers hardly awaited tokens, which points to the limit on backfill.

### Wrong guesses

- **Cache misses.** The row buffers nearly fill this L2 cache, and tiles stream from one body to another in small pages. But a computed update cost the same within 2% in the driver's layout, in
  tiles of 384, 528 and 768 columns, in shared small pages and in huge pages, and with or without clearing the buffers.
- **A sample that is too short to have subnormal numbers.** Over a whole forecast, flushing them to zero gained 1%, which is within the noise.

## The kernel waits for the divider

An update took 3.5 to 4 ns here, and about 3.7 ns on the eighth's machines. That is four times what [flood-kernel.md](flood-kernel.md) measured on an AMD core, for which the loops were arranged. Each cell has
six square roots and two divisions, most of the kernel's samples follow a few instructions, and three of its five loops leave the divider idle.

Each variant ran the same round from the same state, in random order, and all gave equal states. Figures are times against the old kernel.

| AVX-512 | The night's smallest forecast, every 16th round | Its timed member, every second round | Uniform rain, two runs |
|---|---|---|---|
| Blocks with only dry faces skip the friction | 0.924 | 0.941 | 0.998, 0.996 |
| Depths are updated in the loop of the x faces, four blocks behind | 0.948 | 0.948 | 0.951, 0.938 |
| **Both (built)** | **0.887** | **0.908** | **0.943, 0.936** |

- With AVX2, the skip gave 0.975 under storms and 1.035 under uniform rain, and the joined loop lost about 2%. So narrower vectors keep the old loops, and measure 0.99.
- **No AMD core was measured.** There, a joined loop without a lag once lost 4%. If that holds, `kIsLimitedByDivider` is the switch.
- The sequential driver has the same kernel. So this shortens a night, but does not raise its efficiency. No night has run with it.
- Two real sites wrote the same files with the old and the new module.

Dropped:

| Attempt | Result |
|---|---|
| Also joining the measurement and the x prediction with the y faces | 1% better than the built loop in one run, and 3 to 5% worse in three |
| Skipping the root of the Froude limit where a bound shows that no lane needs it | 15% slower |
| Skipping the limiter of dry blocks too, in the callers' loops | No better under storms, and 4 to 5% worse under uniform rain. The cause was not found |
| Exactly rounded roots from an estimate and fused multiplications | Not tried: the SDK refuses the estimating instructions |

## Admission

**Simulated**: `simulate_night --seed 41 --round-stride 4 --verify`, one run each. Equal designs differ by up to 3%. None of these changes is in the product.

- *Admission* was an oracle in the client, which is free of protocol costs. It submitted the five smallest forecasts, and then the others by decreasing size whenever the pool had under N tiles for each core. The last 20 or 25% of
  the cells started together. Without it, the pool has 5 tiles a core at its peak, and 9 after the drain.
- *Spanning first* made `Dispatcher::get_rank()` always prefer a spanning collection. *In sequence* also ran a site's whole members one after the other, the largest first, once each had done 2% and
  so had a measured load. A member that does not run changes no bytes, so it needs no flush. These three runs had `max_backfill_thread_count=1`.

| | Makespan, s | Largest forecast; median, s | Idle, % | Daemons, s | Flushes; checkpoints, GB | Peak held, GB |
|---|---|---|---|---|---|---|
| Today | 393 | 380; 383 | 3.9 | 3,939 | 121; 84 | 24.6 |
| No checkpoints, for comparison | 365 | 356; 354 | 3.3 | 3,107 | 81; 1 | 25.1 |
| Admission at 4 tiles a core | 392 | 384; 387 | 4.5 | 3,733 | 122; 79 | 24.6 |
| Admission at 2.5 | 408 | 204; 403 | 10.7 | 3,296 | 75; 32 | 13.9 |
| Spanning first | 384 | 365; 375 | 2.7 | 3,832 | 116; 80 | 23.7 |
| In sequence | 418 | 417; 278 | 9.7 | 3,846 | 102; 70 | 18.6 |
| The same until 75%, with `lead_exponent=0.5` | 416 | 391; 377 | 7.6 | 4,049 | 107; 80 | 20.8 |
| `--tile-size 1200` | 393 | 367; 364 | 7.8 | 3,200 | 104; 78 | 24.3 |

- **The state on the first 20 sites costs little.** Admission at 4 delays only what would start during the storm. It saved 12% of the moves and 5% of the bytes, and no time. The cost is in
  the checkpoints after the storm.
- **Admission at 2.5 saves about as much CPU time as having no checkpoints, and loses more in waits.** Daemons and kernel fell from 19.2 to 14.6% of the cores. But plans and time shares make all running
  members end together. So the night ran in three batches that ended at about 198, 324 and 408 s, each with its own tail. The first had only large members and hardly any backfill, and 5.8% of all core time awaited tokens.
- **Priority alone does not end a large member early.** Its plan takes the fewest sites that meet a target, and that target is the pool's remaining load. With whole members in sequence, the backfill ended early instead, and the
  busy cores fell from 105 to 48 in the last 110 s. The largest forecast also had stalls of up to 38 s, which were not traced.
- **Larger tiles save as much of the daemons' time as admission.** The median forecast ended 5% earlier, but two ended 17 s after all others. That was not traced either.

On the separate machines, the daemons and the kernel had 12% of the cores, so the gain of admission there is probably nearer 4% than 7%.

## The plan that followed

The order is by expected gain for the effort. The gains are estimates from the tables above.

1. **Tall tiles for a verified batch** (`make_tiling()`, `TilingOptions`). Keep the width of one strip, and double the height where the pool keeps at least 2.5 tiles a core. That saves 0.02 in the workers and a fifth of the daemons'
   time. Trace the late forecasts first, since they took the whole gain. The modelled tile must count strips.
2. **Backfill fills all workers** (`max_backfill_thread_count=1`), then **spanning first** with a bound on starvation. Helpers' time fell from 0.116 to 0.080 in the simulation. Expect 0.01 to 0.02, and time it on real sites, since the
   model charges a cut only 2%. It changes the timing of the fault simulations.
3. **Fewer samples while a program is verified**, for up to 0.017. Samples also find slow sites, so some must stay.
4. **Unpacked halos between tiles of one site**, for about 0.015. A task must not know its placement, so the runtime would have to pack a token when it leaves the site. The log then grows, unless it packs too.
5. **Clear only the row buffers' used columns**, for under 0.01. Stale values must stay finite, and must not reach a halo's bytes.

These lead to about 1.13. Halo cells and checksums alone are 1.08 to 1.09.

Admission comes after them, and only as a whole, since each half lost time by itself:

1. **A deferred frame.** `neap_main` spawns each `start_attempt` with an estimate of its work for a round. Such a frame waits in a queue of its own in `ReadyQueue`, holds no state, and does not count as backlog. A site starts one when
   `SiteLoad::next_round_time` is below about 2.5 tasks a worker, and a thief below that level takes one before any anchor is planned for it. A time limit starts it in any case, so that endless programs cannot block it.
2. **Two budgets.** Members that will span sites start first, by decreasing size, but fill only about half of the pool. Whole members fill the rest, so that there is always backfill.
3. **An end time for each collection.** `CostModel` derives its target from the pool's load, and `compute_lead_fraction()` slows whatever is ahead. Both must use the collection's own start time and planned duration instead, or a
   member that starts late will hold back the others, and batches form again. The pool's load must count the deferred work.
4. **A last batch.** Once the deferred work is about what the pool computes in one small member's time, all of it starts, and today's rules end it together.

Try steps 2 to 4 with the client's oracle before building step 1. It must keep idle cores under 5% at 2.5 tiles a core to be worth its code. Halving the peak of held bytes may justify it even then, for the drain onto a few servers.

## What was built of it

**Simulated**: `simulate_night --seed 41 --round-stride 4 --verify`, one run each. Equal designs differ by up to 3%, and seed 41 was also used for tuning.

| | Makespan, s | Idle, % | Daemons; kernel, % | Sent, GB | Moves | Helpers' time |
|---|---|---|---|---|---|---|
| Before | 393 | 3.7 | 7.8; 11.9 | 330 | 6,183 | 0.124 |
| All tiles twice as tall | 375 | 3.5 | 6.5; 11.1 | 313 | 3,884 | 0.224 |
| And backfill on all workers, with `coupled_share_ratio=64` | 374 | 4.0 | 6.4; 10.9 | 312 | 3,965 | 0.069 |
| The same with three times the height | 408 | 12.2 | 5.2; 9.2 | 286 | 3,157 | 0.191 |
| Tall, all workers, and plans at most every 2 s | 369 | 3.4 | 6.4; 10.8 | 305 | 3,685 | 0.068 |
| Tall, all workers, and dearer moves | 383 | 6.2 | 6.2; 10.5 | 297 | 2,996 | 0.083 |
| Tall, all workers, and dearer cuts | 376 | 4.9 | 6.2; 10.6 | 304 | 4,971 | 0.070 |
| Tall, backfill limited by its lead, plans every 2 s | 374 | 4.3 | 6.3; 10.8 | 308 | 3,705 | 0.162 |
| **Built**: the same, but tall only under 32 tiles. The interval of plans stayed at 0.5 s | **376** | 3.1 | 7.0; 11.3 | 317 | 4,370 | 0.101 |

**Tall tiles gain 4 to 5%, and nothing else shows above the noise.** The limit on backfill now grows with its lead, which cuts the helpers' time by about a quarter against the fixed half.

- **A tall tile lengthens the critical path.** All members have about 3,400 rounds, and one that spans sites needs a task and a token delay for each. With three times the height, the small forecasts ended at
  212 s and the largest at 404 s. With active backups, all-tall tiles took 418 s and ordinary ones 419 s. Tall tiles under 32 took 373 s, and under 12 took 379 s, but those two runs also had the plans' new count of a backup's cores.
  So large members keep ordinary tiles, which costs two runs nothing.
- **Without verification, tall tiles lose**: 190 s for all and 189 s under 32 tiles, against 184 and 183 s. So only verified batches get them.
- **Admission was not built.** By an estimate from the bytes above, running whole members in sequence saves under 2% of the cores on the measured machines. It also needs each member's work in advance, since a member that has
  not started has few wet tiles and seems small.

## Fast cores make large members late

On **separate machines** with cores of twice the speed, the verified eighth took 254 s with two runs and 287 s with active backups, against a limit of 144 s. 15 and 23% of the cores idled. Half of the forecasts had ended
by 159 and 141 s, and the nine largest ended after 219 and 240 s. When 208 cores are online, the pool could run a round of all members in about the time that one spanning member needs for its task and its token.

These options reproduce the pattern, though not its whole size:

    simulate_night --seed 61 --verify --round-stride 4 --task-slowdown 0.88 --stolen-fraction 0.075 --link-rtt-ms 16 --task-cpu-us 350 \
        --message-cpu-us 40 --kernel-message-cpu-us 45 --kernel-kibibyte-cpu-us 3

A stride does not scale the round trip, so it is given as four times the real one. The runs with active backups also had `max_backup_lag=1s` and `urgent_backup_age=500ms`.

| **Simulated**, one run each | Active backups | Two runs |
|---|---|---|
| Unchanged | 247 s | 235 s |
| `lead_exponent=0.5`, `coupled_share_ratio=64` | 241 | |
| *Size lead*: a plan's target falls with the fourth root of its collection's size against a typical one | 234; 250 on a later main | |
| The same with the power 0.4, and `coupled_share_ratio=64` | 243 | |
| Size lead, and whole collections advance in proportion to their sizes | 251 | 231 |
| Size lead, and tall tiles only under 8; with the row above too; no tall tiles | 243; 244; 249 | |
| Size lead, and backfill yields until a spanning collection leads by 15% of its rounds | 251 | |

**None of these is in the product.** The first 234 s looked like a gain of 5%, and did not repeat. In the unchanged run with active backups, the largest forecast lost 45 s in stalls of over 2 s, about half of
them during the storm. I did not trace their causes. The last to end were usually the seventh to the thirteenth forecast, up to 28 s after the largest, while a third of the cores had no frame.

One more simulation with two runs and debug logs shows where the largest forecast falls behind. From 40 to 80 s, while its parts grew from 10 to 19 over both runs, it advanced from 15 to 21% of its rounds.
The fourth went from 11 to 36%. Over the night the largest had 101 accepted plans, whose predicted stalls add up to 71 s for its two runs. So an earlier target probably fails because it adds plans. The next thing to
try is a growth that stalls less: fewer and larger steps during a storm, or a transfer of the bodies while the anchors still run. That simulation ended all forecasts within 222 s with under 5% idle until then, so it
understates the real pool, whose hosts lost 0 to 20% to the hypervisor.
