"""A site and the suspend of its machine, with a mock of systemd-logind on a private message bus."""

import os
import select
import signal

import pytest
from jeepney import DBusAddress, HeaderFields, message_bus, new_error, new_method_return, new_signal
from jeepney.io.blocking import open_dbus_connection

from commands import NEAP, finish_command, run_command, wait_until
from continuous_load import ContinuousLoad
from ports import reserve_address

MANAGER = DBusAddress("/org/freedesktop/login1", "org.freedesktop.login1", "org.freedesktop.login1.Manager")
ALL_LOCKS = {("idle", "block"), ("sleep", "block"), ("sleep", "delay")}


class MockLogind:
    def __init__(self, cluster, bus_address, refused_lock=None):
        self.bus = cluster.start_command("dbus-daemon", "--session", f"--address={bus_address}", "--print-address")
        assert self.bus.stdout.readline()
        self._connection = open_dbus_connection(bus_address, enable_fds=True, auth_timeout=60)
        self._connection.send_and_get_reply(message_bus.RequestName(MANAGER.bus_name))
        self._refused_lock = refused_lock
        self._locks_by_pipe = {}

    def get_locks(self):
        """Answers a pending request, and returns the locks whose descriptors are still open."""
        try:
            request = self._connection.receive(timeout=0.01)
            if request.header.fields.get(HeaderFields.member) == "Inhibit":
                self._answer_request(request)
        except TimeoutError:
            pass
        closed_pipes = select.select(self._locks_by_pipe, [], [], 0)[0]
        return {lock for pipe, lock in self._locks_by_pipe.items() if pipe not in closed_pipes}

    def wait_for_locks(self, expected_locks):
        wait_until(lambda: self.get_locks() == expected_locks, f"the locks are {expected_locks}")

    def announce_suspend(self, is_starting):
        self._connection.send(new_signal(MANAGER, "PrepareForSleep", "b", (is_starting,)))

    def _answer_request(self, request):
        operation, _, _, mode = request.body
        if (operation, mode) == self._refused_lock:
            self._connection.send(new_error(request, "org.freedesktop.DBus.Error.AccessDenied"))
            return
        read_end, write_end = os.pipe()
        self._locks_by_pipe[open(read_end)] = (operation, mode)
        self._connection.send(new_method_return(request, "h", (write_end,)))
        os.close(write_end)


@pytest.fixture
def bus_address(tmp_path):
    return f"unix:path={tmp_path}/bus"


def start_desktop_site(cluster, directory, bus_address):
    address = reserve_address()
    command = [*cluster.make_site_command(address, directory / "data"), "--control-socket", directory / "control"]
    site = cluster.start_command(*command, environment={"DBUS_SYSTEM_BUS_ADDRESS": bus_address})
    wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined")
    return site, address


def test_site_leaves_before_a_suspend_and_blocks_none_while_paused(start_cluster, tmp_path, bus_address):
    cluster = start_cluster(3)
    logind = MockLogind(cluster, bus_address)
    load = ContinuousLoad(cluster)
    site, address = start_desktop_site(cluster, tmp_path, bus_address)
    for _ in range(2):
        logind.wait_for_locks(ALL_LOCKS)
        logind.announce_suspend(True)
        logind.wait_for_locks(set())
        run_command("pgrep", "--parent", site.pid, expected_exit_code=1)
        wait_until(lambda: address not in cluster.get_active_addresses(), "all sites know of the leave")
        logind.announce_suspend(False)
        wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined again")
    logind.wait_for_locks(ALL_LOCKS)
    run_command(NEAP, "pause", "--control-socket", tmp_path / "control")
    logind.wait_for_locks(set())
    site.terminate()
    assert finish_command(site).stderr.count("left the cluster") == 3
    load.finish_and_verify()


def test_site_reports_a_refused_lock_and_survives_a_restart_of_the_bus(start_cluster, tmp_path, bus_address):
    cluster = start_cluster(3)
    logind = MockLogind(cluster, bus_address, refused_lock=("idle", "block"))
    site, _ = start_desktop_site(cluster, tmp_path, bus_address)
    logind.wait_for_locks(ALL_LOCKS - {("idle", "block")})
    site.send_signal(signal.SIGSTOP)  # Unlike the system bus, this one does not start logind on demand.
    logind.bus.terminate()
    logind.bus.wait()
    logind = MockLogind(cluster, bus_address)
    site.send_signal(signal.SIGCONT)
    logind.wait_for_locks(ALL_LOCKS)
    site.terminate()
    assert "cannot get logind's inhibitor lock 'idle' in mode 'block'" in finish_command(site).stderr
