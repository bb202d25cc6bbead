# Misconfigured and failing desktops

## Duplicate data directories and addresses

Two copies of one data directory displaced each other in every view. Two sites at one address both stayed active, and only one
received messages. A conflict cannot be judged from one view, because a fast restart looks the same.

| Option | Result |
|---|---|
| Bind a data directory to the machine id | Not built. Images clone that too, and a directory may move. |
| The leader probes the displaced process | Not built. With one address, its probe can reach either process. |
| The new process queries the listed one, and later views decide otherwise | Not enough: 6 of 500 seeds stalled. Two processes with one address keep replacing each other's connections, so the new one never got a view. |
| The same, and a third site reports senders that alternate | Chosen. 2,250 seeds pass, with 244 copied disks and 251 duplicated addresses. |

A wrong guess was that a query to the local address always reaches the other machine. Debian resolves a machine's own name to
loopback. And a seed address that was an alias of the new process made it connect to itself, which replaced the query's connection.
Such a connection is now named by the alias.

A refused site exits with code 2, which systemd does not restart, because each restart could displace the other site again.

## A full disk

LMDB reports a partial write as `EIO`. A site now checks the free space to name the cause, and waits for space before it joins.
One threshold would not do: 1 GiB would stop sites that work today, and 64 MiB is met once the exit deletes the spill file.
So a failure leaves an empty marker file, which selects the larger one. Free pages inside the store are not counted.

## Idle connections

One limit of 256 incomplete handshakes served both as backpressure in a join storm and as a memory bound, so silent peers used
it up. Closing the oldest at 256 would abort real handshakes in a storm. Backpressure now counts only handshakes that wait for the
CPU, and the oldest is closed at 1,024.

## Suspend

An `idle` lock needs no privilege, but desktop environments with their own idle timers ignore it. So the site also takes a `sleep`
lock, at the cost that a user must run `neap pause` before a manual suspend. Only a mock of logind has tested this.
