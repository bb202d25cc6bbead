"""Addresses for servers that a test starts."""

import socket

_reservations = []


def reserve_address():
    """Returns a free loopback address. It stays bound, so that only a listener with SO_REUSEADDR can use the port."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _reservations.append(reservation)
    return f"127.0.0.1:{reservation.getsockname()[1]}"
