# Shards move whole and are never retired

## Problem

The starting design emptied the shard of a dead or leaving site and named a successor, which inherited its receive
counters, outbox and read depths. Every protocol above replication would then have needed a merge: a shard that holds a
copy of an item that its predecessor owns, or waits for a release from it. The directory was soft state with timeouts,
and a shard registered with a program before it accepted any of its state.

## Decision

None of the alternatives was built, so this is reasoning and not a measurement.

- **A shard keeps its id for ever.** A leave replaces the leaver as a backup and swaps it out as a primary, which are the
  two steps that failover needs anyway. A joiner adopts a surplus shard. The data of a leaver is already on its backup, so
  the leaver's link carries only its last batch. The cost is that a pool that shrinks from 420 sites to 3 keeps 872 shards.
  Idle shards have no timers or traffic.
- **So a shard id is a permanent address.** A slot id carries the shard in which its frame waits, and an item id the shard
  that tracks its owner. Creating a frame or an item takes no message, and a token takes one. Identity still comes from
  the creator's id and a counter; the SDK refuses to put a handle into output.
- **The directory is replicated state, reached over exactly-once channels.** Coherence then has no timeout or retry. The
  cost is a replication round trip for each hop, and that one shard tracks all elements of a collection.
- **No registration.** A shard reports the peers that it has sent to. The topmost lost participant has a surviving
  introducer, so a loss is always noticed, and a steal waits for no round trip to a durable shard.
- **No barrier on "shard lost".** Instead of holding writes until every shard has applied the loss, a program that has
  read a named item publishes only after a current view shows that none of its shards was lost.

## Mistakes caught on paper

- Bodies of copies first travelled in the grant. From a durable shard, that is two fsyncs of the body for each reader.
  Large bodies now travel outside the channels, from earlier holders.
- Those bodies were first named by a version counter. A paused primary can hold another value under the same count, so
  versions are random.
- A holder first dropped a copy on its own. Its next request can overtake that notice by way of the directory, and the owner
  would then forget a live copy. Now a holder asks the owner to revoke it.
- Range writes from different shards merge by depth, but depths of different programs are unrelated. Deltas of a named
  item are therefore applied by its owner.
