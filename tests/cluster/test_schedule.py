"""Sites that join and leave by a schedule, under a wall clock that the test sets."""

import json
import os
import signal
import tempfile
from datetime import datetime
from pathlib import Path

import pytest

from commands import NEAP, get_module_path, run_command, start_command, wait_until
from continuous_load import ContinuousLoad
from ports import reserve_address

# Makes the wall clock the modification time of a file. libfaketime would also shift monotonic timers.
# It also stalls the disk while STALL_FILE exists.
CLOCK_SOURCE = b"""
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  struct stat file;
  if (clock != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock, time);
  if (stat(getenv("CLOCK_FILE"), &file) != 0) abort();
  *time = file.st_mtim;
  return 0;
}

int fdatasync(int descriptor) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
"""


class Desktop:
    def __init__(self, directory, index):
        self.address = reserve_address()
        self.data_directory = directory / f"data-{index}"
        self.control_socket = directory / f"control-{index}"
        self.log_path = directory / f"log-{index}"
        self.stall_path = directory / f"stall-{index}"
        self._directory = directory
        self.process = None

    def start_site(self, time_zone="Europe/Berlin"):
        environment = {
            "LD_PRELOAD": str(self._directory / "clock.so"),
            "CLOCK_FILE": str(self._directory / "clock"),
            "STALL_FILE": str(self.stall_path),
            "TZ": time_zone,
        }
        options = ["--listen", self.address, "--data-dir", self.data_directory, "--control-socket", self.control_socket]
        with self.log_path.open("a") as log:
            command = [NEAP, "site", "--config", self._directory / "site.toml", *options]
            self.process = start_command(*command, environment=environment, stderr=log)

    def stop_site(self):
        self.process.terminate()
        assert self.process.wait(120) == 0

    def send_request(self, command):
        return run_command(NEAP, command, "--control-socket", self.control_socket).stdout.decode()

    def list_messages(self):
        return [json.loads(line)["message"] for line in self.log_path.read_text().splitlines()]

    def list_child_pids(self):
        pids = run_command("ps", "-o", "pid=", "--ppid", self.process.pid, expected_exit_code=None).stdout
        return [int(pid) for pid in pids.split()]


class Office:
    """Three desktops that share one configuration file and one clock."""

    def __init__(self, directory):
        self.directory = directory
        self.desktops = [Desktop(directory, index) for index in range(3)]
        self._environment = None
        (directory / "clock").touch()
        run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", directory / "clock.so", stdin=CLOCK_SOURCE)

    def write_config(self, join_addresses, key_file):
        self._environment = {"NEAP_CONNECT": ",".join(join_addresses), "NEAP_KEY_FILE": str(key_file)}
        (self.directory / "site.toml").write_text(
            f"join = {join_addresses}\nkey_file = '{key_file}'\nworkers = 1\nlog_format = 'json'\n"
            "schedule = ['18:00-07:00', 'Sat-Sun']\n"
        )

    def set_clock(self, local_time):
        unix_s = datetime.fromisoformat(f"{local_time}+01:00").timestamp()
        os.utime(self.directory / "clock", (unix_s, unix_s))

    def run_neap(self, *arguments, **options):
        return run_command(NEAP, *arguments, environment=self._environment, **options).stdout

    def wait_for_workers(self, expected_counts):
        """Waits until the cluster is replicated, and the desktops in it are active with these worker counts."""
        addresses = {desktop.address for desktop in self.desktops}

        def has_expected_workers():
            status = json.loads(self.run_neap("status", "--json"))
            sites = [(site["state"], site["worker_count"]) for site in status["sites"] if site["address"] in addresses]
            is_replicated = status["under_replicated_shard_count"] == 0
            return is_replicated and sites == [("active", count) for count in expected_counts]

        wait_until(has_expected_workers, f"the desktops have {expected_counts} workers")


@pytest.fixture
def office():
    # The path of a Unix socket is limited to 107 bytes, which tmp_path may exceed.
    with tempfile.TemporaryDirectory() as directory:
        office = Office(Path(directory))
        yield office
        for desktop in office.desktops:
            if desktop.process:
                desktop.process.kill()
                desktop.process.communicate(timeout=120)
                print(f"--- {desktop.address}", desktop.log_path.read_text(), sep="\n")


def test_desktop_follows_its_schedule_and_pauses_under_load(start_cluster, office):
    cluster = start_cluster(3)
    office.write_config(cluster.addresses, cluster.key_file)
    load = ContinuousLoad(cluster)
    desktop = office.desktops[0]
    office.set_clock("2027-01-05 17:59")
    desktop.start_site()
    assert wait_until(desktop.list_messages, "the site logs") == ["the site runs no frames until Tue 2027-01-05 18:00"]
    for local_time, worker_counts in [("2027-01-05 18:00", [1]), ("2027-01-06 07:00", []), ("2027-01-09 12:00", [1])]:
        office.set_clock(local_time)
        office.wait_for_workers(worker_counts)
    wait_until(lambda: cluster.get_counters("committed_frame_count")[desktop.address], "the desktop commits a frame")

    assert desktop.send_request("pause") == "the site runs no frames until Sat 2027-01-09 18:00\n"
    office.wait_for_workers([])
    wait_until(lambda: not desktop.list_child_pids(), "the site process exits")
    desktop.stop_site()
    desktop.log_path.unlink()
    desktop.start_site()
    assert wait_until(desktop.list_messages, "the site logs") == ["the site runs no frames until Sat 2027-01-09 18:00"]
    assert desktop.send_request("resume") == "the site runs frames now\n"
    office.wait_for_workers([1])

    cluster.run_neap("leave", desktop.address)
    wait_until(lambda: "runs no frames" in desktop.list_messages()[-1], "the leave counts as a pause")
    office.set_clock("2027-01-09 18:00")
    office.wait_for_workers([1])
    desktop.stop_site()
    office.wait_for_workers([])
    load.finish_and_verify()


def test_desktops_without_successors_stay_up_with_no_workers(start_cluster, office):
    key_file = office.directory / "key"
    addresses = [desktop.address for desktop in office.desktops]
    run_command(NEAP, "init", "--data-dir", office.desktops[0].data_directory, "--key-file", key_file)
    office.write_config(addresses, key_file)
    office.set_clock("2027-01-05 06:59")
    for desktop in office.desktops:
        desktop.start_site()
    office.wait_for_workers([1, 1, 1])
    program_id = office.run_neap("submit", get_module_path("scripted_actions"), "--", "await", "gauge").strip()

    office.set_clock("2027-01-05 07:00")
    office.wait_for_workers([0, 0, 0])
    office.desktops[0].process.send_signal(signal.SIGKILL)
    office.desktops[0].process.communicate(timeout=120)
    office.desktops[0].start_site()
    office.wait_for_workers([0, 0, 0])
    office.run_neap("put", "gauge", "-", stdin=b"3.2 m")

    office.set_clock("2027-01-05 18:00")
    office.wait_for_workers([1, 1, 1])
    assert office.run_neap("result", program_id).strip() == b"3.2 m"

    office.set_clock("2027-01-06 07:00")
    office.wait_for_workers([0, 0, 0])
    servers = start_cluster(3, "--join", ",".join(addresses), "--key-file", key_file)
    wait_until(lambda: not any(desktop.list_child_pids() for desktop in office.desktops), "the desktops leave")
    assert servers.get_item("gauge") == b"3.2 m"


def test_third_voter_stays_up_beside_two_servers(start_cluster, office):
    servers = start_cluster(2, "--always-on")
    office.write_config(servers.addresses, servers.key_file)
    office.set_clock("2027-01-05 06:59")
    office.desktops[0].start_site()
    office.wait_for_workers([1])
    servers.put_item("item", b"value")
    office.set_clock("2027-01-05 07:00")
    office.wait_for_workers([0])
    servers.kill_site(0)
    assert servers.get_item("item") == b"value"


def test_stop_signal_to_both_processes_is_no_pause(start_cluster, office):
    servers = start_cluster(3)
    office.write_config(servers.addresses, servers.key_file)
    office.set_clock("2027-01-05 19:00")
    desktop = office.desktops[0]
    desktop.start_site()
    office.wait_for_workers([1])
    # The supervisor reads its own signal together with the child's notice of its leave.
    desktop.process.send_signal(signal.SIGSTOP)
    desktop.process.terminate()
    os.kill(desktop.list_child_pids()[0], signal.SIGTERM)
    office.wait_for_workers([])
    desktop.process.send_signal(signal.SIGCONT)
    assert desktop.process.wait(120) == 0
    desktop.start_site()
    office.wait_for_workers([1])


def start_working_desktop(start_cluster, office):
    servers = start_cluster(3)
    office.write_config(servers.addresses, servers.key_file)
    office.set_clock("2027-01-05 19:00")
    office.desktops[0].start_site()
    office.wait_for_workers([1])
    return office.desktops[0]


def start_and_get_state(desktop):
    """Starts the stopped site of `desktop`, and returns the supervisor's first log message."""
    desktop.log_path.unlink()
    desktop.start_site()
    return wait_until(desktop.list_messages, "the site logs")[0]


def test_stop_signal_that_reaches_the_child_first_is_no_pause(start_cluster, office):
    desktop = start_working_desktop(start_cluster, office)
    child_pid = desktop.list_child_pids()[0]
    os.kill(child_pid, signal.SIGTERM)
    wait_until(lambda: child_pid not in desktop.list_child_pids(), "the site process exits")
    desktop.stop_site()
    assert start_and_get_state(desktop) == "the site runs frames now"


@pytest.mark.parametrize(
    "local_time, expected_state",
    [("2027-01-05 19:10", "runs no frames until Wed 2027-01-06 18:00"), ("2026-12-01 19:00", "runs frames now")],
)
def test_pause_after_the_clock_was_set_back(start_cluster, office, local_time, expected_state):
    desktop = start_working_desktop(start_cluster, office)
    assert "2027-01-06 18:00" in desktop.send_request("pause")
    office.wait_for_workers([])
    state_path = desktop.data_directory / "supervisor-state"
    wait_until(lambda: not desktop.list_child_pids() and state_path.read_text()[0] == "0", "the leave is saved")
    saved_state = state_path.read_text()
    office.set_clock("2026-12-01 12:00")
    wait_until(lambda: state_path.read_text() != saved_state, "the supervisor has read the clock", timeout_s=30)
    desktop.stop_site()
    office.set_clock(local_time)
    assert start_and_get_state(desktop) == f"the site {expected_state}"


def test_schedule_follows_a_posix_time_zone_rule(start_cluster, office):
    cluster = start_cluster(2)
    office.write_config(cluster.addresses, cluster.key_file)
    office.set_clock("2027-01-05 18:30")
    desktop = office.desktops[0]
    desktop.start_site(time_zone="CET-1CEST,M3.5.0,M10.5.0/3")
    assert wait_until(desktop.list_messages, "the site logs")[0] == "the site runs frames now"


def test_resume_ends_a_leave_that_waits_for_a_stalled_disk(office):
    key_file = office.directory / "key"
    leaver, successor, _ = office.desktops
    run_command(NEAP, "init", "--data-dir", leaver.data_directory, "--key-file", key_file)
    office.write_config([desktop.address for desktop in office.desktops], key_file)
    office.set_clock("2027-01-05 20:00")
    for desktop in office.desktops:
        desktop.start_site()
    office.wait_for_workers([1, 1, 1])

    successor.stall_path.touch()
    office.run_neap("leave", leaver.address)
    assert leaver.send_request("resume") == "the site runs frames now\n"
    start_message = f"site {leaver.address} started with 1 workers"
    wait_until(lambda: leaver.list_messages().count(start_message) == 2, "the leaver restarts with its worker")
    stall_message = f"The disk of {successor.address} has stalled"
    wait_until(lambda: stall_message in str(office.run_neap("status")), "status names the site with the stalled disk")
    successor.stall_path.unlink()
    office.wait_for_workers([1, 1, 1])


def test_invalid_options_are_refused_at_once(tmp_path):
    paths = ["--data-dir", "data", "--key-file", "key"]
    run_command(NEAP, "init", *paths, cwd=tmp_path)
    command = [NEAP, "site", "--listen", reserve_address(), *paths]
    assert (
        "'6pm' is malformed" in run_command(*command, "--schedule=Sat,6pm", cwd=tmp_path, expected_exit_code=2).stderr
    )
    assert "socket key" in run_command(*command, "--control-socket=key", cwd=tmp_path, expected_exit_code=1).stderr
    assert (tmp_path / "key").is_file()
    assert "no site" in run_command(NEAP, "pause", "--control-socket=absent", cwd=tmp_path, expected_exit_code=1).stderr
