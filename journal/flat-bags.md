# Flat bags and wide fan-ins

One task spawns N empty leaves, whose tokens fill one frame. Figures are from one-worker sites on **one host** at a load of
about 70 on 32 cores.

The guess was a quadratic step. The profile had none: it was page faults, hash tables and records, all linear. But the site
decoded, inserted, spread and saved a million frames in one step of its event loop. It became suspect, the shard failed over,
and the parent ran again. Under load that never ended.

- Committing in slices would expose half of a task's effects to a batch or a failover.
- Packing in the daemon would still decode a million frames in one step.
- **The worker packs bundles.** The commit has 2,048 frames, and the bag becomes a tree of two levels with the same ids and
  depths. A bundle is one less deep than its contents, or a thief's half of the siblings could be all the bundles.

The tokens of a fused task now share a message, and those that reach a frame within a batch share a record. The two changes
were measured only together.

| Four sites, single runs | 100,000 | 1,048,576 | Suspicions | Peak memory |
|---|---|---|---|---|
| Before | 1.3 and 1.5 s | Unfinished after 20 s, and after 90 s | 4 in 20 s | 885 MiB |
| After | 0.96 s | 4.7 s | 0 | 434 MiB |

A similar program with two arguments for each leaf took 0.8 and 3.5 s, with no suspicion.

Left: the daemons still spend 4 µs on a leaf, so a bag stays far slower than a fused tree. A worker could run a bundle as a
fused task, and the tokens could be stored as one array. Checking the bundles of a result, and creating and starting the
frame with the million slots, are still single steps. So is a task that itself sends a million tokens or creates a million
frames with slots.
