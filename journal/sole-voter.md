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

Two later seeds showed where the simulation's model had to change:

- In seed 1264, the disk was rolled back while the site was still the only voter, and it used a view number again. The
  monitor now allows that only if no running site holds the view and every shard is in epoch 0.
- In seed 1401, a seed was retired for ever before there was a second voter, so the first site waited and named the
  address. That is the price of the rule: an operator removes the address. The simulation no longer retires a seed then.

A copy made before the first start, or one with no seeds and no members, cannot be told from a new cluster.
