# One transfer scheduler, and checkpoint files that cross a link once

## The problem

Four mechanisms decided when bulk data moved, and none knew of the others: a limit of 8 MiB on each send queue, a window for checkpoint
blocks, a queue of body downloads, and a rule that paused an upload for 10 or 20 s whenever the view showed a large repair at either end.

- In the full night on **separate machines**, 35 of 130 leaves were late, and their logs mostly showed a wait for checkpoint files.
- A drain of 40 desktops onto five servers sent 10 times the state on **one host**, of which checkpoint files were 5.9. The limit is 3.
- On links under 40 Mbit/s, a repair [delayed checkpoints](bugs/large-shard-copy-delays-checkpoints.md) beyond the loss bound.

## The scheduler

[platform.md](../docs/platform.md#the-transfer-scheduler) has its classes and shares. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a lower class yields | A share of the measured rate, while the higher class has lately used a third of the link | One window for the whole site: a slow peer fills it. With an exception for each peer, it orders nothing, since each flow has another peer |
| The rate | The highest recent rate at which the network emptied its queues | Their mean: a repair to one slow site would then pace a checkpoint to a fast one at a sixteenth of the slow link |
| The receiver's link | It paces the blocks that it requests, by the class of the data that arrives | Credits for every stream: one more round trip for each flush and moved tile |
| Starvation | Each class starts a message every second, and a checkpoint rises a class when its bound is at risk | The old pauses, which stopped a checkpoint even if the repair hardly used the link |

It replaced all four mechanisms. The body stream keeps its window, which also bounds what a loss repeats, and a download keeps its six chunks.
Chunks do not wait at their sender, since a miss must not overtake one. **No protocol was deleted, and the code grew:** `src/transfer` has about 345
lines, and the mechanisms that it replaced had about 240. They measured no rate and had no classes.

## Checkpoint files

| Cause | Change |
|---|---|
| A holder knew the other holders of a part only once the checkpoint had committed. So a part of an open checkpoint counted as the last copy, and its handover was deferred as "about to be replaced". The leave waited for the whole round | An upload names its holders at its end, and only the parts that the round replaces are deferred |
| A leaver sent its replicas, and the same bytes again as files to other sites | An unchanged part waits for the shard's new replica, which writes it from its own memory |
| Copies went to sites that were about to leave | Lasting copies go to the sites that stay longest, and the others to the best of four candidates |
| An idle program took a checkpoint as soon as a holder began to leave, and sent the part a second time | A copy that is being handed over does not count as lost |
| A new third holder was sent blocks that the previous one had | The previous holder is kept if it has a quarter of the bytes |

## Measurements

Multiples of the state, one run each. The rows after the placement of replicas by their sites' stay include that change.

| | Before | Now |
|---|---|---|
| **Simulated**, all three sites are replaced: checkpoint bytes | 3, by count | 1.00 |
| **Simulated**, 40 desktops leave in 10 s with no notice: checkpoint bytes; all | | 2.8; 6.5 with the first handover alone. 1.6; 4.0 to 4.2 with the placement and the fourth change |
| **Simulated** `FullDrain`, announced: all bytes; longest leave | 3.9 to 4.9; 6 to 16 s, with the placement alone | 2.8 to 3.0; 0.15 s |
| The same, with no notice | 9 | 4.3; 1.6 s |
| **One host** of three cores, 10 desktops leave in 10 s with no notice: checkpoint bytes; all | 2.2; 4.4 | 0.9; 2.7 |
| The same, 40 desktops, while other tests used the cores | 5.9; 10.0 | 2.4; 5.6 |
| **Simulated** `CongestedDrain`, whose limit is 240 s | 383 to 402 s | 293 s |
| **Simulated** repair at 8 Mbit/s: greatest age of a checkpoint | Over 60 s | 60 to 94 s with the scheduler; 42 to 49 s once small blocks travel with the tokens |

So an announced drain meets the target of 4. One with no notice misses it, since the first leavers' state goes to other desktops.

**The night gains nothing measurable.** `simulate_night --round-stride 4 --seed 22`, with the scheduler and the handover but the old placement:

| | Makespan | Sent | Checkpoint blocks sent; written | Late leaves | Sum of the leaves |
|---|---|---|---|---|---|
| Before | 176.7 s | 129 GB | 17.9; 45.4 GB | 0 of 12 | 24 s |
| After | 175.1 s | 126 GB | 17.6; 44.4 GB | 0 of 12 | 25 s |

A third of the written bytes is 15 GB, so the night already sent little more than one copy of each checkpoint. Its 164 GB are the state times the number of
checkpoints, and only a longer loss bound lowers them. An eighth has no late leave, probably since its rounds are short. The cause of the full night's
late leaves was found by reading, and its fix is **not measured** at that size.

Packing and hashing needed no change. Only the third copy is packed, and block ids come from checksums that the buffers have. Each copy is verified
before it is written, which P7 requires, at under 0.1 ns a byte against 1 ns for the write.

## Leaves behind failed checkpoints

With active backups, an eighth on **separate machines** had 3 late leaves of 24, which waited for their shards and not for files. The simulated
one had 9, each of 14 to 21 s. A trace showed a cycle. An urgent round failed, but its shards were not told, and kept delaying their moves. A cut that
stores nothing came before the retry, and waited seconds for confirmations. The moves then reached their limit of 20 s during a retry, and failed
it. The largest forecast's checkpoint was 55 s old when the trace ended.

A failed round now releases the moves that wait for it, and no other cut precedes its retry. The two changes were not measured apart, and have no directed test.

| **Simulated**, `--verify --set use_active_backups=1`, the first 225 s, one run each | Late leaves of 24 | Longest leave | Greatest age of a checkpoint |
|---|---|---|---|
| Seed 61: before; after | 9; 0 | 21.3; 6.9 s | Over 55; 44 s |
| Seed 22: before; after | 0; 1 | 4.0; 7.8 s | Not recorded; 47 s |

A leave can still wait for one urgent round. Only a round that survives a move would end that. In these runs, the backups wrote 99% of their blocks from
memory. Of 23 to 24 GB of blocks that were sent, 18 were third copies, and 4 to 5 were handovers.

## Wrong guesses

- **That a class which gets half of the link can be recognized as busy by that.** With one copy beside it, it has exactly half, and the copy kept its
  half for good. The threshold is a third.
- **That an urgent checkpoint can have a quarter at once.** A site that repairs two shards of 512 MiB then missed the 10 s before the next crash, and
  the stall was 7.5 s instead of 1.6. It gets a sixteenth for the first 10 s.
- **That a leaver should copy the parts of an open checkpoint at once, and that a replica is the best site for any part.** With disks of 1 MB/s and a
  leave every 3 s, those copies filled the disks that the checkpoint needed, and its age reached 65 to 71 s. Without the first, it was 44 and 60 s in two
  seeds, and without both, 44 to 50 s in three. A leaver still does not wait for such a part.
- **That the last holder of an open part can hand it over and go.** The round knows only the original holders, and failed when all three had left. The last one
  now waits for the round. A round that replaces two lost copies during leaves is also urgent at once. With both, six seeds of that test gave 36 to 57 s.
- **That a leaver's shards are as urgent as a repair.** With a part of 40 MB, links of 100 Mbit/s and one leave after another, urgent checkpoints then had a
  sixteenth of the link. They are now equal to a leave, as before the scheduler. The longest gap between checkpoints in three **simulated** seeds went from 51, 64
  and 167 s to 54, 55 and 163 s, so this case is **still open**: its rounds outlast the 20 s for which a move waits. On **one host**, the greatest age was 46, 49 and 125 s before
  the scheduler and the new placement, 57, 117 and 127 s with them, and 126 and 141 s with these last changes. So it has probably become more frequent.
- **That a manifest can wait as long for a slow disk as a part.** The two waits add up, to 16 s. A small object gets a substitute after 2 s.
- **That short queues alone fix slow links.** One message of 1 MiB still takes seconds, and a checkpoint waited for one in each of its round trips.
- **That an idle program should not replace a lost copy during a drain.** `CongestedDrain` took 277 s instead of 293, still too long, and parts stayed
  on two disks for longer. It was undone.

## Not built

- **Logged inputs by reference.** An active backup needs the bytes at once, so a reference saves them only where its site has them already. A passive
  backup could keep the digest alone, but a replay would then have to fetch and unpack inputs before it plans.
- **Frames that go to their large reads.** A rendezvous hash needs the items' sizes, which a site learns only from its first task, and evidence that
  several sites read an item. Without that, it would unbalance programs that read each item once. Steals would also have to take the frames of one
  item together.
