# What the night's bytes are, and how few they could be

The full night without verification, on **separate machines** at 0.7.0, sent 801 GB after packing, or 6.9 MB for each sequential
second. The budget is 2.5 MB, which is 288 GB. **It is not met,** and no change of policy can meet it.

| GB before packing | Measured | Expected now | What bounds it |
|---|---|---|---|
| Flushes | 460 | 250 to 350 | 164, for the checkpoints. See [flush-slack.md](flush-slack.md) |
| Third copies of checkpoints | 164 | 164 | About six checkpoints of the state. P8 allows 20 s for storing, so the interval cannot exceed 40 s |
| Channels | 342 | 342 | The cuts between sites. Halos are already packed to 2.1 bytes a cell |
| Log | 136 | 136 | See below |
| Audits | 62 | 40 to 50 | See [required-audit-cost.md](required-audit-cost.md) |

The expected figures are estimates from the simulated eighth. They add up to about 6 MB after packing.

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

## Candidate cuts on a task's path

These come from reading the code, and from the counts above. **No gain here is measured.** The daemon takes 1.9 ms for each task of
14 ms, and 1% of that is 0.07% of the night's cores. A system call is taken as 2 µs, and a message as 120 µs in both daemons together.

| Cut | Where | For each task today | Expected gain | Changes simulated timing |
|---|---|---|---|---|
| Preview a packet only if its receiver lacks work. The sender now decides by its own backlog | `Outbox::send_previews`, `TokenBatcher::are_tokens_urgent` | The simulated eighth previews 70% of its packets, which is 9 for each confirmed speculation; verified, 34% and 39 | Up to one of 5.5 messages: 6% of the daemon | Yes |
| Answer a loan query with the next batch instead of forcing one, and ask every 4 s | `Borrower::handle_query`, `loan_query_interval` | Queries are 6 to 15% as many as batches. Each scans all loans of the shard, of which there are more since flushes are rarer | 2 to 4% of the daemon | Yes |
| Put a channel's receipt into the next segment of the opposite channel | `Inbox::send_delayed_receipts` | Up to ten a second for each neighbour, which sends tokens anyway | 0.5 messages: 3% | Yes |
| Send a keyed frame's arguments once for each packet and batch | `KeyedSlotToken`, `FrameTable`, `EnvelopeStub` | Each of 11 tokens has its own copy, with its own checksum | 2 of 8 KB of records, and their allocations: 2 to 3% | Yes |
| Refer to a logged task's terrain instead of logging it | `LineageLog::log_task`, with bodies that are named by content | About 5 KB | 4% of all bytes | Yes |
| Keep audit workers of more than four programs, or share them by module | `RepeatingExecutor::open_worker_group` | 0.018 audits, each of which may start a process for 9 ms and fault in its memory | Up to 0.15 ms, mostly in workers | No, but it takes memory |
| Read sockets and the worker's eventfd without `async_wait`, which calls `epoll_ctl` each time; drop the `poll` before the eventfd's read | `Connection::wait_for_socket`, `DescriptorWatch` | 7 to 8 system calls | 15 µs: 0.8% | No |
| No `lseek` for each output block | `BodyArena::release_excess_pages` | One | 0.1%; [rejected](daemon-cost.md#tried-or-rejected) for the memory cap | No |
| Reuse the buffer of a packed frame, which is allocated and cleared for each | `FrameReader::commit_header_bytes` | About three frames | 2 µs: 0.1% | No |
| Hash a halo once in the sending daemon | `Outbox::send_previews`, `PreviewBuffer` | 37 KB, twice more than needed | 3 µs: 0.2% | No |
| Verify no inputs in a verified run | `is_snapshot_intact` | 8 MB, in the worker | 1.5% of the workers. Rejected: P7 says that a damaged value is never used, and the run would be repeated instead of the task | No |
| Do not pack halos for tiles of the same site | `advance_tile` | Two thirds of the halos | 1% of the workers. Rejected: a task's effects would depend on placement, so no replay or audit could repeat it | Yes |

So the cuts that leave the protocol alone add up to about 1% of the daemon, which no benchmark on a shared host can show. Those that
remove messages add up to about 15%, against a budget that asks for 65 to 75%. The rest must come from fewer tasks that cross sites, since a
member that is whole on one site causes no message and few batches.
