# The old disk of a sole voter

A quorum outvotes one old disk, except that of the first site from the time when it was the only voter. That disk
elected itself after 0.2 s and committed a second sequence of views. The fault simulation found it.

| Option | Result |
|---|---|
| Forbid such a disk in the manual | The first answer. It left the fork in place. |
| A new cluster id at each restart of a sole voter | Not built: it makes two clusters, and strands sites that hold the old id |
| No backup, and so no acknowledged write, before the second voter | Chosen: a sole voter's disk holds nothing that was promised |
| A restarted sole voter waits until every seed and stored member confirms that it knows no second voter | Chosen |

The simulation now copies the first site's disk while it is the only voter. Without the two chosen rules, seeds 160, 599
and 836 of the first 1,000 failed with two views of one number; with them, none of those 1,000 did.

Three later seeds showed where the simulation's model had to change:

- In seed 1264, the disk was rolled back while the site was still the only voter, and it used a view number again. The
  monitor then allowed that only if no running site held the view and every shard was in epoch 0.
- In seed 1401, a seed was retired for ever before there was a second voter, so the first site waited and named the
  address. That is the price of the rule: an operator removes the address. The simulation no longer retires a seed then.
- In seed 5165838, all sites lost power just after the rollback, when views 7 to 9 were only in their memory. At the next
  election, no memory or disk had a view after 6, but the monitor had sampled the holders at the rollback. It now samples
  them at that election, includes disks and unpublished views, and fails if any is newer than the voter's.

Two seeds with unlimited disk loss destroyed the second voter's disk, and then rolled back the first site's:

- Seed 7014931 was a bug. The old view listed the second site, but the guard awaited only its address, so the new site
  there confirmed. The first guess was that the monitor was wrong; without its check, an acknowledged submission was
  answered with "no program has the id". A member must now confirm under its own site id. The price: if a member loses
  its disk before there is a second voter, and the first site restarts then, the cluster needs `neap recover`.
- In seed 7044309, the old view 2 listed no other site, every shard was in epoch 0, and a power loss had erased views 3
  to 8 everywhere. The monitor now ignores voters whose disk was destroyed. Its other conditions are unchanged.

## Seeds 11002120 and 11049640: no trace of the cluster is left

Both have three sites. The first gets its disk of view 3, which lists only itself, and the other two disks are destroyed.
Compare a run in which the first site crashes in view 3 and the others start later. Every disk and process is in the same
state. P6 demands that the second run forms a cluster, so the first does too. Any disk from which a bootstrap can go on with
empty peers can be restored, so no other bootstrap protocol helps.

| Option | Result |
|---|---|
| A restarted sole voter never trusts empty disks, and needs `neap recover` | Not built. A first site that is restarted during its installation would need it, and a copy from before the first start still forks. |
| Clients remember the cluster that they spoke to | Not built. A new client process would still get the answer. |
| State the case exactly, and make the monitor test for exactly that state | Chosen |

The monitor used to notice a fork only if two views happened to be compared. It now fails at the election of any disk from
before the second voter, unless it saw the erased state itself, in the sites' memory and on their disks. Only then, and only
in seeds with unlimited disk loss, the supervisor stops all sites. The faults that are drawn are unchanged.
A temporary build that favoured small clusters and old and lost disks erased the cluster in 7 of 5,000 seeds, and failed none.

## Cases that could be told apart, and were not

All were found by reading, and each has a test in `OldFirstDisk` or `SoleVoter`.

| Gap | Fix |
|---|---|
| Confirmations were collected at different times. One empty disk could confirm at two addresses in turn, or a site could confirm and then learn the newer view from a site that later lost its disk. | Two consecutive rounds with the same processes: the double collect of an atomic snapshot |
| Suspect members, and members learned during the wait, were not asked | Each round uses all members of the current view |
| A second history had the first one's cluster id, so the one with the higher view number replaced the other | The second voter's entry draws a history id, and histories ignore each other |
| A first site with no other seed elects itself at once. It then applied the real cluster's entries to its own views, and voted as if its disk were current. | A view with no history is only replaced by a snapshot, which makes the site recovering again |

The first version of the last fix dropped the leader's `AppendRequest` while the second voter fetched that snapshot, which
delayed each bootstrap by a heartbeat of 0.6 s. The message is now kept.

A forced recovery also leaves a sole voter, so it resets the history id. Views on the two sides of a recovery are compared by number
alone, since the recovered view must replace the old one.

## The two tests that the guard had weakened

- **Seed 1401.** The supervisor again retires any site that the cluster has released, also with one voter. The fault was the
  product's: it released a site that it would wait for. A sole voter now lists a leaver as offline, as two voters do.
- **The one-site case of `AllSitesLeaveTogetherAndReturnInReverseOrder`** demanded a new view although two seeds were absent.
  That cannot be restored: `OldDiskOfTheSoleVoterWaitsForItsSeeds` shows the site the same silence, and there the view would
  reuse a number. The case now runs with the seeds that exist. `LeavesAndReturnsWithItsSeedsInAnyOrder` keeps the three seeds,
  and demands a stable cluster within 2 s of the last start, in all six orders.
