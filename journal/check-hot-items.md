# An independent check of referrals and named deltas

The question was whether [referrals and delta permissions for named items](contended-items.md) lose, repeat or reorder a change on real processes. **No break was found.** The check was written without the feature's own tests, and is not in the repository.

## Method

**One host**, five sites of one worker, with emulated links of 1 Gbit/s and 2 ms. Ten durable programs each ran a chain of 400 or 600 steps on eight named items, while two clients used those items.

| Step or client | What had to hold |
|---|---|
| Transfers between four accounts: by a read and then a write, and by two accumulations | Each task that read all four saw the initial total, and so did the end |
| An accumulation into both elements of a counter, in the same task | A client's reads had equal elements and never fell. The final value was the number of such steps |
| A read and then an accumulation of one item; an `update` that takes a ticket | For each item, the printed values were exactly 0 to N - 1 |
| A client's `put` of an item that the programs accumulate into | Each later `get` had that value, and no more deltas than were committed since just before the `put` |
| Four of eight further programs are cancelled, and then a client deletes that item | The item stayed absent, the other four failed, the total held, and the counter no longer changed |

Each run had five faults of one kind during the ten programs: a killed site, a leave, a site frozen for 4 s, or all five sites killed at once. Stopped sites restarted on their data.

## Result

All eight runs passed, two of each kind, with 326 to 430 checked client reads each. In the second four, temporary log lines showed that the new paths ran: 324 to 985 followed referrals, and 153 to 251 releases with deltas of a named item.

## Not covered

- Killing every process keeps the page cache, so it is not a loss of unsynced writes.
- Network partitions, more than five sites, private items, and tiles that follow a referral with their anchor. Only the fault simulation has those.
- The host was loaded, and the programs made only about 50 to 100 steps a second. Races that need thousands a second had few chances.
