"""All threads of a site work at once: the event loop, the disk writer and the HTTP server's."""

import contextlib
import http.client
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from continuous_load import ContinuousLoad
from ports import reserve_address

CLIENT_COUNT = 6
ROUND_COUNT = 5


def test_concurrent_clients_and_http_requests_under_load(start_cluster):
    http_address = reserve_address()
    cluster = start_cluster(4, "--http", http_address)
    load = ContinuousLoad(cluster, "--durable")

    def run_client(client_index):
        for round_index in range(ROUND_COUNT):
            value = bytes([client_index, round_index]) * 10**round_index
            cluster.put_item(f"item-{client_index}", value)
            assert cluster.get_item(f"item-{client_index}") == value
            for path in ("/status.json", "/metrics"):
                connection = http.client.HTTPConnection(http_address, timeout=120)
                connection.request("GET", path)
                assert cluster.addresses[0] in connection.getresponse().read().decode()
                connection.close()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    cluster.terminate_sites(0)
    load.finish_and_verify()


def test_first_http_requests_overlap(start_cluster):
    """No socket write orders the threads that parse the first requests, so TSan sees only the server's own ordering."""
    http_address = reserve_address()
    start_cluster(1, "--http", http_address)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(http_address.split(":"))) for _ in range(4)]
        for connection in connections:
            time.sleep(0.05)
            connection.sendall(b"GET / HTTP/1.1\r\n")
        for connection in connections:
            connection.sendall(b"Host: localhost\r\nRange: bytes=0-1\r\n\r\n")
        for connection in connections:
            assert connection.makefile("rb").readline() == b"HTTP/1.1 200 OK\r\n"
