"""A cluster of real site processes on loopback, controlled through `neap cluster`."""

import ctypes
import json
import os
import signal

from commands import NEAP, finish_command, run_command, start_command, wait_until
from ports import HOST

PR_SET_CHILD_SUBREAPER = 36


def become_child_subreaper():
    """Makes this process the parent of the sites once `neap cluster up` has exited."""
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0


class LocalCluster:
    """Sites are identified by their index in `addresses`, which a restart keeps.

    The test process is a child subreaper (see conftest.py), so the sites are its children: it can read their exit
    codes, and a pid is not recycled before it does.
    """

    def __init__(self, directory, site_options, program=NEAP, host=HOST):
        self.directory = directory
        self.key_file = directory / "key"
        self._site_options = ("--host", host, *site_options)
        self._program = program
        self._live_pids = {}
        self._clients = []

    @property
    def addresses(self):
        return (self.directory / "addresses").read_text().split()

    @property
    def pids(self):
        return [int(pid) for pid in (self.directory / "pids").read_text().split()]

    @property
    def environment(self):
        """The variables that connect a client to any live site."""
        return {"NEAP_CONNECT": ",".join(self.addresses), "NEAP_KEY_FILE": str(self.key_file)}

    def run_command(self, *arguments, environment=None, **options):
        """As commands.run_command(), with `environment` set."""
        return run_command(*arguments, environment=self.environment | (environment or {}), **options)

    def start_command(self, *arguments, environment=None, **options):
        """As commands.start_command(), with `environment` set. The process is killed when the test ends."""
        self._clients.append(start_command(*arguments, environment=self.environment | (environment or {}), **options))
        return self._clients[-1]

    def make_site_command(self, address, data_directory):
        """Returns the command line of a one-worker site that joins this cluster."""
        options = ["--join", ",".join(self.addresses), "--key-file", self.key_file, "--workers", 1]
        return [self._program, "site", "--listen", address, "--data-dir", data_directory, *options]

    def run_neap(self, *arguments, **options):
        return self.run_command(self._program, *arguments, **options)

    def run_json(self, command, *arguments, **options):
        return json.loads(self.run_neap(command, "--json", *arguments, **options).stdout)

    def put_item(self, name, value):
        self.run_neap("put", name, "-", stdin=value)

    def get_item(self, name):
        return self.run_neap("get", name).stdout

    def submit_program(self, *arguments):
        return self.run_json("submit", *arguments)["id"]

    def get_program(self, program_id):
        [program] = [program for program in self.run_json("programs")["programs"] if program["id"] == program_id]
        return program

    def get_counters(self, name):
        """Returns one counter by site address; it is 0 for a site that did not report."""
        return {site["address"]: site["counters"].get(name, 0) for site in self.get_status()["sites"]}

    def get_status(self):
        return self.run_json("status")

    def get_active_addresses(self):
        return {site["address"] for site in self.get_status()["sites"] if site["state"] == "active"}

    def wait_until_replicated(self):
        """Waits until the cluster has noticed every stopped site, and any one more site may die."""
        stopped = {address for index, address in enumerate(self.addresses) if index not in self._live_pids}

        def is_replicated():
            status = self.get_status()
            is_noticed = all(site["state"] != "active" for site in status["sites"] if site["address"] in stopped)
            return is_noticed and status["under_replicated_shard_count"] == 0

        wait_until(is_replicated, "no shard is under-replicated")

    def wait_until_site_commits(self, index):
        address = self.addresses[index]
        wait_until(lambda: self.get_counters("committed_frame_count").get(address), f"site {index} commits a frame")

    def start_sites(self, site_count):
        """Restarts the stopped sites, adds new ones up to `site_count`, and waits until all have joined."""
        run_command(self._program, "cluster", "up", "--sites", site_count, "--dir", self.directory, *self._site_options)
        self._live_pids = dict(enumerate(self.pids))

    def restart_stopped_sites(self):
        self.start_sites(len(self.addresses))

    def signal_site(self, index, signal_number):
        os.kill(self._live_pids[index], signal_number)

    def wait_for_exit(self, index):
        """Returns the site's exit code, or the negated number of the signal that ended it."""
        pid = self._live_pids[index]
        result = wait_until(lambda: os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG), f"site {index} exits")
        del self._live_pids[index]
        return result.si_status if result.si_code == os.CLD_EXITED else -result.si_status

    def kill_site(self, index):
        self.signal_site(index, signal.SIGKILL)
        exit_code = self.wait_for_exit(index)
        assert exit_code == -signal.SIGKILL, f"site {index} had already exited {exit_code}"

    def terminate_sites(self, *indices):
        """Sends SIGTERM to all the sites at once, and asserts that each leaves with exit code 0."""
        for index in indices:
            self.signal_site(index, signal.SIGTERM)
        exit_codes = {index: self.wait_for_exit(index) for index in indices}
        assert not any(exit_codes.values()), f"exit codes by site: {exit_codes}"

    def crash_and_leave_during(self, process):
        """Kills a site that works on the program of `process`, and lets another leave. Returns the process's result."""
        self.wait_until_site_commits(1)
        self.kill_site(1)
        self.wait_until_replicated()
        self.terminate_sites(2)
        return finish_command(process)

    def destroy(self):
        """Kills all processes, prints the ends of the logs, and returns the exit codes of sites that had crashed."""
        for client in self._clients:
            client.kill()
            client.wait()
        for index in self._live_pids:
            self.signal_site(index, signal.SIGKILL)
        exit_codes = {index: self.wait_for_exit(index) for index in list(self._live_pids)}
        for log_path in sorted(self.directory.glob("*.log")):
            print(f"--- {log_path}", *log_path.read_text(errors="replace").splitlines()[-20:], sep="\n")
        return {index: exit_code for index, exit_code in exit_codes.items() if exit_code != -signal.SIGKILL}
