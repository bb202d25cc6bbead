"""A site with a low hard limit of file descriptors."""

import contextlib
import resource
import socket

DESCRIPTOR_LIMIT = 256


def test_idle_connections_without_the_key_leave_descriptors_for_clients(start_cluster):
    cluster = start_cluster(1)
    resource.prlimit(cluster.pids[0], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    host, port = cluster.addresses[0].rsplit(":", 1)
    with contextlib.ExitStack() as stack:
        # Without evictions, the site would accept these in three batches, which each last a handshake timeout of 10 s.
        for _ in range(3 * DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((host, int(port))))
        cluster.run_neap("status", "--timeout", 20)
