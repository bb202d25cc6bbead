# Flushing less while a program can absorb a stall

This revises the rule of [flush-interval.md](flush-interval.md).

## Problem

The full night without verification, on **separate machines**, flushed 460 GB for 30 GB of state, to insure against six crashes.
Its checkpoints account for about 164 GB of that: a checkpoint has always been a flush, whose bytes the backup writes to its disk
from memory. The other 300 GB had two causes.

- The loss counted all cores of the forecast three times, which is 1,050 for the largest. A crash stalls only the members that it
  hits, and other members use their cores meanwhile. By the formula, that forecast flushed every 4 to 5 s.
- A site that one forecast fills reaches the replay bound of 8 s after 8 s.

## Options

| Option | Result |
|---|---|
| Young's formula alone, with the true cores and no bound | Rejected on paper. It gives 34 s for the largest member. But a makespan is a maximum: if a member catches up at 30%, the night's last crashes add about T² / 54 seconds for an interval T, which is 24 s at 36 s. The bytes are worth about 4 s |
| **Slack**: a stall counts in full only beyond what the program can still catch up | Built. The remaining time comes from the progress that anchors already report |
| Skip a flush shortly before a checkpoint or the end | Built: the time until then replaces half of the age. Not measured alone |
| 20 ns a byte instead of 10 | Built. The daemons take 4.5 to 7 ns, and the kernel and the tunnel up to 16. Not measured alone |
| A lower prior of the crash rate | Not changed. Among 420 sites, observation outweighs the prior after 2.4 s. In a small pool it is what makes the second crash cheap |
| A longer age limit, loan lifetime or log ratio | Not changed. In the night, the checkpoint comes first, and halos reach four times the state after 55 s. In a night of hours they are the binding limits, and they bound memory |
| Members on one site | They needed no rule: their loss is only their replay, so the bound was their only cause, and slack lifts it |
| Fewer flushes of states of 2 to 10 MB | Dropped. The night has few, and `Lineage.IncompleteBackupReplaysFromTheBodiesOfItsPredecessor` no longer reached its fetch |

## Gain by itself

**Simulated**: `simulate_night --round-stride 4`, which is 52 sites with one crash every 30 s. That is eight times the full night's
rate for each site. *Before* is `--set stall_slack_fraction=0,flush_byte_cost_fraction=0.1`, which already skips a flush before a
checkpoint. Each cell is one run. The rule was tuned on seeds 5 and 6.

| Seed | Rule | Flushed | Sent | Daemons; kernel | Longest stall | Makespan |
|---|---|---|---|---|---|---|
| 5 | Before | 53.9 GB | 135 GB | 1,853; 2,561 s | 3.5 s | 174.0 s |
| | First version | 29.7 | 111 | 1,726; 2,269 | 17.4 | 175.8 |
| | Second version | 33.7 | 120 | 1,788; 2,399 | 6.4 | 174.9 |
| 6 | Before | 69.5 | 164 | 2,100; 2,998 | 10.2 | 198.2 |
| | First version | 38.1 | 131 | 1,927; 2,601 | 20.0 | 203.0 |
| | Second version | 40.1 | 133 | 1,933; 2,620 | 9.1 | 195.0 |
| 22 | Before | 52.8 | 143 | 1,911; 2,824 | 5.9 | 177.5 |
| | Second version | 30.6 | 121 | 1,779; 2,509 | 10.2 | 179.6 |
| 8, no crash | Before | 50.7 | 142 | 1,980; 2,738 | | 192.2 |
| | Second version | 29.4 | 119 | 1,859; 2,458 | | 188.9 |

The second version flushed 37 to 42% less, but failed `ForecastCrash.DefaultFlushes`: see below. The **built** rule also bounds the slack
by the crash rate. On a later build, whose checkpoints have their real sizes:

| Seed | Rule | Flushed | Sent | Daemons; kernel | Longest stall | Makespan |
|---|---|---|---|---|---|---|
| 22 | Before | 51.5 GB | 142 GB | 1,898; 2,795 s | 6.3 s | 181.1 s |
| | **Built** | 38.2 | 128 | 1,827; 2,622 | 8.8 | 183.0 |
| 8, no crash | Before | 50.9 | 156 | 2,064; 3,072 | | 197.3 |
| | **Built** | 38.6 | 145 | 2,007; 2,934 | | 198.5 |

So flushes fall by a quarter, all bytes by 7 to 9% and the daemons' time by 3 to 4%. **No gain in makespan shows**: it is 0.6 and 1.1%
longer, and runs of one rule differ by more. The full night has an eighth of this crash rate, so its flushes should be nearer to the second
version's. It has not been run. The peak of held bytes rises by 4 to 6%, since loans live longer. A program that fills its pool has no slack.

On **separate machines**, one verified eighth each, 0.7.0 flushed 152 GB and the second version 138 GB. The third copies of checkpoints rose
from 51 to 114 GB meanwhile, since both runs of every forecast now hold state for the whole night. A checkpoint forces a flush of about the same
size, so by subtraction the flushes that this rule decides fell from about 101 to 24 GB. No counter separates the two.

## Wrong guesses

- **That a stall within the slack is nearly free.** The first version counted a tenth of the attempt's cores for it, and was
  slower in all four pairs of runs, by 0.2 to 3.7%. Other work does not fill a stalled member's cores well. The rule now counts up
  to eight sites, about the span of a large member. The true span is known only to the site that plans the collection.
- **That slack is proportional to the remaining time.** A stall of 8 s then came 22 s before the end. The backfill ends with the
  night, so the slack also has the remaining fraction as a factor.
- **That flushes serve only failovers.** The samples of logged tasks wait for a flush, and their debt is bounded, so a site of 32
  workers would have had a sixth of its audits. Slack now ends where that debt is full, and a site with a wrong result has none.
- **That the estimated crash rate can be trusted for long replays.** It follows a burst late. With a crash every 10 s among 20 sites, a
  forecast stalled for up to 27 s and for 5.5 to 6.7 s on average, against 9.0 and 4.6 s at 0.7.0. Bounding the slack by what the program
  catches up between two crashes gave 7.5 s. Bounding a replay by 2% of the time between crashes gives 4.2 s, and at most 9.8. With no
  slack at all, the mean is 4.3 s.
