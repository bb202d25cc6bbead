# What the night's bytes are, and how few they could be

The full night without verification, on **separate machines** at 0.7.0, sent 801 GB after packing, or 6.9 MB for each sequential
second. The budget is 2.5 MB, which is 288 GB. **It is not met,** and no change of policy can meet it.

| GB before packing | Measured | Expected now | What bounds it |
|---|---|---|---|
| Flushes | 460 | 200 to 270 | 164, for the checkpoints. See [flush-slack.md](flush-slack.md) |
| Third copies of checkpoints | 164 | 164 | About six checkpoints of the state. P8 allows 20 s for storing, so the interval cannot exceed 40 s |
| Channels | 342 | 342 | The cuts between sites. Halos are already packed to 2.1 bytes a cell |
| Log | 136 | 136 | See below |
| Audits | 62 | 40 to 50 | See [required-audit-cost.md](required-audit-cost.md) |

The expected figures are estimates from the simulated eighth. They add up to about 5.8 MB after packing.

**Checkpoints.** Three disks need two copies on the network, and the first is the flush. Parity would not help: after the loss of the
primary and the backup, other sites must have a whole copy.

**Halos.** An edge of a tile of 760² cells is about 27 KB, and the night sent about 37 KB of loans for each task. So about a third of
all edges cross sites, and halos alone take the budget. A square part of ten tiles, the mean for a site, has the same share. It falls
only if members span fewer sites, or if small members are whole.

**The log.** A tally of the batches of a member on four sites of **one host** found about 8 KB of small records for each task: frames
and tokens 3.1 KB, packets and stubs 2.2, logged tasks 2.2, and items 0.6. That is about 70 GB in the night. Most of the rest is probably the
terrain, 1.9 MB a tile, which is logged again after each of 24,700 moves. A reference to the catalog's copy would remove that.
LZ4 of such records [cost as much as it saved](word-packing.md#rejected).

**Cycles.** A halo is hashed up to six times: by both workers, both daemons, and before and after a preview. At 25 to 50 µs for each MB,
that is under 100 of the daemons' 15,800 seconds, so nothing was removed. At 4.5 ns a byte, all bytes explain about 5,200 s. The other
10,600 s are 1.3 ms for each task, and for its 5.5 messages and half a batch. In a profile of such a member, the daemon spent 37% in the
kernel, 12% in packing, 12% in TLS and 8% in hashing. So the next gain needs fewer messages and
batches, and not faster bytes.

**Verified nights pay for checkpoints four times.** With both runs of all forecasts at once, twice the state is held for twice as long.
The **simulated** eighth then sent 73 GB of third copies, against 16 GB unverified, and as much again in their flushes. That is half
of its 286 GB. Work that cannot run yet should hold no state.
