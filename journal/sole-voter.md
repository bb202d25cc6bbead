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

A copy made before the first start, or one with no seeds and no members, cannot be told from a new cluster.
