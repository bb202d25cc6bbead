# Raft with disks that may be old

Raft assumes that a disk keeps what was synced. A desktop restored from an image breaks that: the voter forgets votes and
entries that it acknowledged.

## Options

These were decided by reasoning and then checked by mutation, not by timing.

- *A restarted voter abstains until a leader has caught it up.* Not enough: a vote that it forgot can still be in flight,
  and after catching up it can vote again in that term. It also leaves no way out of a cold start.
- *Chosen:* a voter is recovering until it holds the committed entry that admits its new incarnation. A quorum is a majority
  of recovered voters or a majority plus one of any. One predicate serves elections, commits and reads, and a cold start is
  no special case.

Three wrong guesses came up while working through that rule:

- With four voters, two majorities overlap in two sites, so three seemed enough. They are not across a change from four
  voters to three.
- Two voters have no majority plus one. The entry that adds a third must reach both, or the old disk and the other voter
  elect a leader without it.
- Textbook Raft repeats a vote for the same candidate. A candidate with an old disk could then lead one term twice with
  different logs. Votes are now cast once, for a random election id.

The leader has one entry in flight, and the log is compacted at each commit. That gives batching, serializes voter changes,
and lets view dissemination double as the snapshot transfer. The cost is that a voter writes the whole view with each entry.

## Tests

`raft_random_test.cpp` runs the bare nodes for 10,000 steps a seed with arbitrary delay, duplication and old disks. 600,000
seeds beyond the 3,000 of CI pass. Each rule was broken in turn:

| Broken rule | A seed that fails |
|---|---|
| A plain majority of restarted voters | 68 |
| Three of four restarted voters | 293 |
| A second vote in a term | 537 |
| No log comparison in a vote | 1 |
| A read before the term's first commit | 0 |
| A read with no quorum | 39 |
| Entries acknowledged before the sync | 84 |
| A vote sent before the sync | 924 |
| No election id | 18520 |
| The third voter's entry on one of two voters | 82588 |

The last two fail on none of CI's 3,000 seeds, so those seeds are tests of their own.

The long run found one bug, in 22 of 600,000 seeds: an assertion that a leader holds every snapshot of its own or an earlier
term. A deposed leader need not, because a later leader can commit an entry of an earlier term. It now steps down, and the
test checks leader completeness against the term of each commit.
