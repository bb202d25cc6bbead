# The loss bound while sites leave one after another

## The problem

[A check](check-transfers-and-repetitions.md) on **one host** found checkpoints of 117 to 141 s, where the bound is 60 s. Five sites with links of 100 Mbit/s ran one chain with an item of 40 MB.
Three seconds after each leave, a site joined and the oldest one left. `RollingLeaves` is the same in the simulator, and gave 68 to 163 s. One copy of the item takes 3.2 s, so the state alone explains nothing.

## What a trace showed

The trace had the fault points, and each site's bytes by kind for every 2 s. There were five causes, and each hid the next.

1. **Any move of a shard failed the round**, since the part belonged to the shard's state machine. An urgent round delayed moves for 20 s, and took longer.
2. **The part was 80 to 190 MB.** Each site that ran the chain added required audits, and an audit's record holds the task's input: another 40 MB. It waited for 8 s, was sent whole, and was sent again after 4 and 8 s, or when its
   auditor left. Meanwhile every flush, catch-up and checkpoint carried it. So congestion kept audits open, and open audits added to the congestion.
3. **A checkpoint got a quarter to a half of its link.** The scheduler's shares let each class start one message a second, and a body of a catch-up is one message of 40 MB.
4. **The primary's link carried the part up to four times.** A leaver holds no copy. The backup fetched blocks that it had already received for an unfinished flush. After 8 s, a substitute for the "slow" holder took half of the remaining rate.
5. **Rounds started late.** A cut that stores nothing came first, the shorter interval applied only while a leaver was in the view, and a new primary of the catalog shard had forgotten that the last round was slow.

## The changes

**Simulated**, greatest age in seconds. Each row includes those above it, and any change gives every seed another course, so only the ranges compare.

| Change | Seeds | Least, median, greatest | Over 60 s |
|---|---|---|---|
| Before | 6 | 68, not recorded, 163 | All |
| A part outlives its shard's move. A round is urgent after 5 s, and then pauses the moves on its links | 12 | 64, 93, 129 | All |
| Large audits run on the backup, by reference. A slow substitute is dropped | 12 | 52, 59, 74 | 6 |
| Holders fetch from each other, in a random order. A new primary runs the audits that it inherits | 24 | 48, 66, 86 | 16 |
| The catalog shard asks for a part as soon as the view shows the move. A leaver finishes a late copy. A due checkpoint ends a cut that stores nothing | 12 | 48, 62, 75 | 7 |
| The backup uses staged bodies. An audit whose input the next flush would send starts at once. Slow checkpoints start sooner during leaves | 16 | 42, 55, 94 | 4 |
| Audits' large inputs are paused too, and have a longer timeout | 24 | 38, 51, 64 | 3 |
| Shards with no state also wait for an urgent cut. A request goes to the least busy source | 24 | 36, 47, 63 | 2 |
| Each holder starts with its own share of the blocks. A detached part starts without a query | 12 | 38, 47, 61 | 1 |
| A new primary of the catalog shard starts early during leaves | 6 | 43, 49, 59 | 0 |
| **Built**, with the three corrections below | 6 | 40, 46, 51 | 0 |
| The same, and every second leaver is killed after 0.4 s. Replays are not counted | 6 | 37, 46, 57 | 0 |

The later rows were tuned on these seeds, and about one seed in ten was still over 60 s shortly before the last. So the margin is thin.

A move now waits only until the cut is complete, which usually takes milliseconds, and no longer for the upload.

## On real processes

**One host**, two or three runs at once on four cores, often beside a build. Each figure is one run's greatest time from a cut to the commit of the next checkpoint, in seconds, with replays.

| | Graceful leaves | Every second leaver is killed |
|---|---|---|
| Before | 126, 141 | No checkpoint in 130 s |
| The first version | 46, 52, 74 | 60, 79, 48 |
| A late checkpoint gets half of the link beside a long repair, instead of a quarter | 42, 65, 40 | 58, 71, 71 |
| A site forgets how long it has delayed a shard's move once the shard has gone | 54, 45, 51 | 79, 73 |
| **Built**: a flush does not wait for a paused candidate | **41, 42, 47** | **55, 45, 74, 57, 91** |

The first run of each kind ended in a power cut, resumed from its last checkpoint and gave the right output. The run of 74 s had so little CPU time that it finished 7 tasks in 76 s.
The run of 65 s showed the second correction: the catalog shard had returned to a site whose 40 s for it had passed, and its next move failed an urgent round.
The third undid a side effect of the pause. A flush needs all followers, so consecutive late checkpoints kept one waiting for 42 s, and the replay after a crash took longer still.

**So the bound holds for leaves, and not yet for leaves with a crash every 15 to 60 s.** A crash fails the round, the retry's cut waits for the replay, and its copies yield to the repair for 10 s.
Rounds then took 30 to 45 s. In the run of 91 s, about 1,000 tasks were at stake, which is about a minute of progress.

## Wrong guesses

- **That moves and priorities were the whole cause.** With those fixed, hardly a round failed, and the ages were as before. The audits showed only as a link that was busy with nothing that a counter names.
- **That a move should simply wait longer.** With 60 s instead of 20, rounds took up to 81 s.
- **That an audit should wait while its shard moves**, for the new backup to get its input. Audits then accumulated, and a part reached 188 MB.
- **That a substitute must be raced against the slow holder.** It has a finished holder to fetch from, which costs the sender nothing, so that logic was removed again.
- **That holders which fetch in a random order soon have each other's blocks.** Until half-way most requests miss, and the sender sent more than two copies.

## What remains

- A leaver ships its derived bodies in a batch, even those that a flush has half sent, and then hands the same item to another site. That is 120 to 200 MB on its link for this program, none of which can be paused.
- A leave took up to 82 s in those runs, since late checkpoints pause it.
- After a kill, no cut ends until the replay has. The program makes no progress meanwhile, so the test does not count that time.
- A round is still soft state of the catalog shard. Its move fails a round that is not urgent, which costs at most 5 s.
