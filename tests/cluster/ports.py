"""Addresses for servers that a test starts."""

import os
import socket

# Each test process has its own loopback address. On a shared one, another test could take the port of a stopped site,
# which would fail that site's restart and answer its clients with the wrong key.
HOST = socket.inet_ntoa((0x7F400000 + os.getpid()).to_bytes(4, "big"))

_reservations = []


def reserve_address():
    """Returns a free loopback address. It stays bound, so that only a listener with SO_REUSEADDR can use the port."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((HOST, 0))
    _reservations.append(reservation)
    return f"{HOST}:{reservation.getsockname()[1]}"
