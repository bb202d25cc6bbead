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
