"""TCP proxies that partition the sites of one host without privileges.

Each site advertises its proxy's address. A proxy finds the process that opened each connection, and holds back
the bytes of a blocked direction, as TCP does while its packets are lost. Clients are never blocked.
"""

import contextlib
import os
import socket
import struct
import threading
from pathlib import Path

HOST = "127.0.0.1"
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
INET_DIAG_NOCOOKIE = -1
ALL_TCP_STATES = -1


def find_peer_inode(connection):
    """Returns the socket inode of the other end of a loopback `connection`, or None if it has closed."""
    # An exact sock_diag(7) query. A scan of /proc/net/tcp takes longer with every socket on the host.
    ports = struct.pack("!HH", connection.getpeername()[1], connection.getsockname()[1])
    socket_id = ports + 2 * socket.inet_aton(HOST).ljust(16, b"\0") + struct.pack("=Iq", 0, INET_DIAG_NOCOOKIE)
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, ALL_TCP_STATES) + socket_id
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        reply_type, inode = struct.unpack_from("=4xH78xI", netlink.recv(4096))
    return inode if reply_type == SOCK_DIAG_BY_FAMILY else None


def has_socket(pid, inode):
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) == f"socket:[{inode}]":
                    return True
    return False


def shut_down_sockets(sockets):
    for endpoint in sockets:
        with contextlib.suppress(OSError):
            endpoint.shutdown(socket.SHUT_RDWR)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class ProxyNetwork:
    def __init__(self):
        self.pids = {}  # By site index.
        self.blocked_transfer_count = 0
        self._blocked_links = set()
        self._condition = threading.Condition()
        self._listeners = []

    def add_proxy(self, site_index, site_port):
        """Returns the address that forwards to `site_port`."""
        self._listeners.append(socket.create_server((HOST, 0)))
        start_thread(self._accept_connections, self._listeners[-1], site_index, site_port)
        return f"{HOST}:{self._listeners[-1].getsockname()[1]}"

    def set_blocked_links(self, links):
        """`links` holds pairs of site indices: the sender and the receiver."""
        with self._condition:
            self._blocked_links = set(links)
            self._condition.notify_all()

    def close(self):
        self.set_blocked_links([])
        shut_down_sockets(self._listeners)

    def _accept_connections(self, listener, site_index, site_port):
        with listener, contextlib.suppress(OSError):
            while True:
                start_thread(self._forward_connection, listener.accept()[0], site_index, site_port)

    def _forward_connection(self, incoming, site_index, site_port):
        with incoming, contextlib.suppress(OSError), socket.create_connection((HOST, site_port)) as outgoing:
            inode = find_peer_inode(incoming)
            dialer_index = next((index for index, pid in list(self.pids.items()) if has_socket(pid, inode)), None)
            reverse_thread = start_thread(self._forward_bytes, outgoing, incoming, (site_index, dialer_index))
            self._forward_bytes(incoming, outgoing, (dialer_index, site_index))
            reverse_thread.join()

    def _forward_bytes(self, source, destination, link):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                with self._condition:
                    self.blocked_transfer_count += link in self._blocked_links
                    self._condition.wait_for(lambda: link not in self._blocked_links)
                if not data:
                    break
                destination.sendall(data)
        shut_down_sockets([source, destination])
