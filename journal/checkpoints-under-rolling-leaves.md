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
| A new primary of the catalog shard starts early during leaves (built) | 6 | 43, 49, 59 | 0 |
| The same, and every second leaver is killed after 0.4 s | 6 | 37, 45, 55 | 0 |

A move now waits only until the cut is complete, which usually takes milliseconds, and no longer for the upload.

## Wrong guesses

- **That moves and priorities were the whole cause.** With those fixed, hardly a round failed, and the ages were as before. The audits showed only as a link that was busy with nothing that a counter names.
- **That a move should simply wait longer.** With 60 s instead of 20, rounds took up to 81 s.
- **That an audit should wait while its shard moves**, for the new backup to get its input. Audits then accumulated, and a part reached 188 MB.
- **That a substitute must be raced against the slow holder.** It has a finished holder to fetch from, which costs the sender nothing, so that logic was removed again.
- **That holders which fetch in a random order soon have each other's blocks.** Until half-way most requests miss, and the sender sent more than two copies.

## What remains

- A leaver ships its derived bodies in a batch, even those that a flush has half sent, and then hands the same item to another site. That is 120 to 200 MB on its link for this program, none of which can be paused.
- After a kill, no cut ends until the replay has, which took up to 38 s in the test, whose flushes are rare. The program makes no progress meanwhile, so the test does not count that time.
- A round is still soft state of the catalog shard. Its move fails a round that is not urgent, which costs at most 5 s.
