# The storm and hot items on separate machines

## The question

`join-storm` reached 47% on 1,000 sites at 0.7.0, before the benchmark printed where the time goes. One host cannot give hundreds of sites a core each. Which of daemons, kernel,
tokens and missing frames takes the other half? About 500 one-core sites should show it. The same machines give the first figures of `hot-items` at 300 writers since 0.1.0.

## Where the time went

Separate machines, commit 5efb2ba2: 504 one-core sites on 63 virtual machines, `--duration 40 --crash-interval 10`, one run. It took 64.8 s against a limit of 40.3 s, with right answers.

| CPU time of the cores online | Until the last join | Afterwards | Whole run |
|---|---|---|---|
| Sequential work | 58.6% | 43.6% | **47.9%** |
| Further worker time | 5.1% | 3.8% | 4.2% |
| Daemons | 16.5% | 11.7% | 13.2% |
| Other kernel time | 15.8% | 11.2% | 12.6% |
| Hypervisor | 10.9% | 6.2% | 7.7% |
| Idle | 0% | 23.4% | 14.4% |

The first commit of a newcomer had a p95 of 1.36 s. The longest gap in commits was 2.6 s after a kill and 9.0 s after a freeze; the failovers themselves took up to 0.3 s and 2.3 s.
Each sequential second cost 876 messages and 16.8 MB. Of the 191 GB, about 85 were fetches of the mesh, 41 chunks for each site, and 79 were the log.

**The roofline** is an estimate from that run: about 130 µs for each end of a message, and 8 ns for each end of a byte. With one remote token for each tile task, no idle core and the hypervisor's share, it is about **67%** on these machines.
So 75% needs cheaper messages or longer tasks than the benchmark's 10 ms, and not only a better schedule.

## Causes

They were found with `simulate_night join-storm`, whose costs are fitted to that run.

1. **The frames that create tiles lay under the tree.** Each site ran its newest frames first, so the stencil began at about half of the run, and then had no tree to fill its waits. They now overtake long leaves, and a thief gets the shallowest subtrees.
2. **A step that read a chunk of the mesh was not logged,** since the chunk exceeded the log's input budget, so its whole tile went to the backup. Such inputs now count as recurring, and stay for 10 s.
3. **A site was blamed for its own daemon.** A burst of transfers starved the only worker. That suspended healthy sites, and gave tiles run times of 1.6 s, which blocked all plans of their collection.

## Results

Simulated, 252 sites, `--duration 25 --crash-interval 10`. One run each; the unchanged code gave 51% with `--duration 30`, so its stalls depend much on the course of a run.

| | Efficiency | Messages; MB for each sequential second | Kept |
|---|---|---|---|
| Before | 42.9% | 870; 26.7 | |
| The three causes removed (two seeds) | 51.4%, 51.7% | 801 | Yes |
| And fewer probes of paths, and frames placed by their reads | **53.0%** | 798; 20.4 | Yes |
| And a connection after six channel segments, not 32 (three runs) | 53.2% to 54.3% | 726 to 773 | No: it breaks the overlay's bound on handshakes |
| Tokens delayed by up to 48 ms, and receipts by 200 ms | +0.6 points | -6% of the messages | No |
| No plan that scatters a part | -0.5 points | | No |
| A Bloom filter of the thief's chunks, so that a steal weighs its fetch | +1 point, which is within the noise | -6% of the bytes | No |
| The stack of spawned frames sorted by depth (80 sites) | -4 points | | No: it buried the tiles' creation again |

Fetches of the mesh are still 9 MB of the 20, since plans give each shard about 12 chunks in turn, and the last steals of leaves fetch one each. A tile task sends 2.5 remote tokens, where square parts would send one.

## On 1,000 sites

**The simulated gain did not appear.** Separate machines, bf1d9a0a, 1,000 sites with the same options, one run: 69.5 s and **43.6%**, with right answers. Release 0.7.0 had 47% on other machines, so this is no comparison under equal conditions.

| | 504 sites, before | 1,000 sites, after |
|---|---|---|
| Sequential work: until the last join; afterwards | 58.6%; 43.6% | 58.4%; 38.8% |
| Workers after the last join: awaiting tokens; stalled | 22.0%; 8.0% | 18.8%; 17.6% |
| For each sequential second: messages; MB sent; MB of the log; MB of flushes | 876; 16.8; 7.0; 2.4 | 769; 14.1; 3.9; 3.7 |
| First commit, p95 | 1.4 s | 2.1 s |
| Longest gap in commits: after a kill; after a freeze | 2.6 s; 9.0 s | 8.0 s; 7.3 s |

The bytes and messages fell, but the simulator has under 2% of these two waits, so it lacks their cause. Two candidates are untested. The hypervisor took up to 43% of single cores, and a stencil waits for its slowest site.
And more steps are now logged, so a failover has more to replay, which may be why a kill costs more. A run with no crashes would separate them.

## The newcomer that never committed

In the full night, the newcomer whose first commit came after 160 s and the one that never committed were one site, since the report counts until the end of the run. It joined 0.4 s after a kill, and adopted the
promoted shard. Its swap into the primary's role waited for replays of 47 to 56 s, of programs with late deadlines.
