# Network transport

A heartbeat must not wait behind a 64 MiB item, a site cannot keep 1,000 connections, and no reconnection may reorder
messages. Options without numbers below were rejected by reasoning and not built.

## One connection, two priorities

A second connection for control traffic would double handshakes and memory. Instead each priority is a byte stream, cut
into frames of one TLS record, and frames are encrypted only when the socket can take them.

`platform_benchmark` on loopback, three alternating runs, on a shared 32-core host whose load average reached 100:

| Variant | 1 MiB messages, MB/s | Median control round trip behind 64 B messages | Behind 64 MiB messages |
|---|---|---|---|
| Chosen: 64 KiB a `send`, `TCP_NOTSENT_LOWAT` 128 KiB | 856-968 | 4.0-5.4 ms | 1.9-4.5 ms |
| Without `TCP_NOTSENT_LOWAT` | 869-1,084 | 13.3-17.3 ms | 6.7-9.8 ms |
| One `send` for each 16 KiB record | 561-813 | 6.2-7.8 ms | 3.0-4.1 ms |

The remaining delay is probably the receive buffer, which fills when the receiver's CPU is the bottleneck; on an
emulated 1 Gbit/s link, bulk data adds only 0.2 to 0.5 ms to a 2 ms round trip. 64 MiB messages reach half the
throughput of 1 MiB ones. First-touch page faults are the suspect; this was not profiled.

## Ordering

A tie-break between simultaneous dials has to move queued messages between connections. Keeping both connections, each
end sending on one, needs no protocol. An idle close is acknowledged in both directions before a successor dials. After
a failure the receiver may still hold unread data of the old connection, so hellos carry a serial number, and a lower
one cannot deliver after a higher one. Serial numbers are compared for each name of the receiver: otherwise a peer that
dials both a seed name and the advertised address would reset its own connections in turn.

## Link emulation

Delaying whole messages at both ends would double a large message's transfer time and serialize transfers to different
peers. Bandwidth is therefore reserved for each frame, and only the receiver holds a complete message.

## Bug found

AddressSanitizer reported `operator new` paired with `free` inside Asio 1.22. Asio chooses its allocator from a
libstdc++ macro that exists only if a standard header was included earlier, so two sources disagreed. The build now sets
`ASIO_HAS_STD_ALIGNED_ALLOC`.

## The cost of a hop

`platform_benchmark hop` bounces one message between two threads on one core. The host's load average was 50 to 75, so
only CPU times are given, for two alternating runs. Plain TCP with `epoll` took 9.3 us, which is the roofline.

| CPU time of a hop, us | 200 B | 8 KiB | 64 KiB |
|---|---|---|---|
| Before | 14.8-16.6 | 21.0-22.5 | 113-139 |
| After | 12.2-14.1 | 15.6-17.8 | 78-82 |

The three changes were measured together. Chains of zero-delay timers run for up to 100 us without an `epoll_wait`; no
read is made that would only find the socket empty; and TLS buffers stay allocated for 20 ms instead of one message.
The link emulator woke for each 16 KiB frame, which inflated every emulated figure: with the changes above and several
frames for each wake-up, a byte costs 2.8 ns of CPU time instead of 5.7.

| Tried and dropped | Result |
|---|---|
| `MADV_POPULATE_WRITE` on new arena blocks | 0.68-0.78 ns a byte against 0.75-0.85: the cost is the page, not the fault |
| mimalloc, preloaded | About 8% less user time for empty tasks in six noisy runs, nothing for the stencil, and 4 MiB more for each site |
| `-fno-semantic-interposition` | No gain above the noise |
| Attachments from 1 KiB instead of 2 | 3 to 27% fewer bytes for a stencil task, and the same CPU time |

With lineage, a 1 ms stencil task on six sites causes 2.4 messages and 39 KB: 13 KB of checkpoints, 5 KB of tokens, and
21 KB of batches, in which halos appear in the outbox, the frames and the logged task. TLS and the socket calls are 36%
of the daemons' time, so the larger gains are now above the transport.

## TLS stays on the protocol thread, and handshakes leave it

On two sites of eight workers, TLS, `send` and `read` took 1.5 ns a byte for both ends together. A link of 1 Gbit/s that
is full in both directions therefore takes a fifth of the thread, however many workers a site has. I/O threads would add
a wake-up to each hop, and were not built.

A P-384 operation takes 1 ms, and each end of a handshake makes several. In
`join-storm --sites 64 --cores 4 --all-at-once --tasks 1500 --task-ms 2 --data-mib 4`, the protocol threads used 23.1
CPU-seconds with handshakes and 10.8 without (one run each). The total is the same, and the number of handshakes was not reduced.
