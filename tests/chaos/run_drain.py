#!/usr/bin/env python3
"""Drains a pool of real sites on one host: first 200 of every 420 sites leave, then all but the always-on sites.

Rings that rewrite their tiles and verified forecasts run throughout, and idle programs hold items. The script prints
its measurements, and exits 1 if a leave is late or fails, an output is wrong, or a program rolls back.
"""

import argparse
import csv
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from large_programs import LargePrograms
from run_large_chaos import repeat_until

LEAVE_TIMEOUT_S = 300  # TimeoutStopSec of packaging/neap.service.
PROGRAM_MB = 100


def get_address(index):
    return f"127.1.{index // 250}.{index % 250 + 1}:7400"


class Pool:
    """A context manager for sites with one loopback host and one emulated link each."""

    def __init__(self, options):
        self.directory = options.output_dir
        self.processes = {}
        self._options = options
        self._program = options.build_dir / "bin" / "neap"
        self._seeds = ",".join(map(get_address, range(options.servers)))
        self.environment = os.environ | {"NEAP_CONNECT": self._seeds, "NEAP_KEY_FILE": str(self.directory / "key")}
        subprocess.run([self._program, "init", *self._get_path_options(0)], check=True, capture_output=True)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def _get_path_options(self, index):
        return ["--data-dir", self.directory / f"site-{index}", "--key-file", self.directory / "key"]

    def start_site(self, index):
        command = [self._program, "site", "--listen", get_address(index), "--join", self._seeds]
        command += [*self._get_path_options(index), "--link-mbit", self._options.link_mbit, "--link-rtt-ms", "2"]
        command += ["--counter-file", self.directory / f"site-{index}.csv", "--counter-interval-ms", "2000"]
        is_server = index < self._options.servers
        command += ["--always-on", "--workers", "3"] if is_server else ["--workers", "1"]
        # With an equal share of a busy host, a voter gets a twentieth of a core.
        command = command if is_server else ["nice", "-n", "10", *command]
        with (self.directory / f"site-{index}.log").open("a") as log:
            self.processes[index] = subprocess.Popen(command + self._options.site_option, stderr=log)

    def stop_site(self, index, delay_s):
        """Returns the duration of the leave and the exit code. The data directory is deleted afterwards."""
        time.sleep(delay_s)
        process, start_time = self.processes[index], time.monotonic()
        process.terminate()
        try:
            process.wait(LEAVE_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
        result = time.monotonic() - start_time, process.wait()
        shutil.rmtree(self.directory / f"site-{index}")
        return result

    def read_counters(self, index):
        with (self.directory / f"site-{index}.csv").open() as file:
            rows = list(csv.DictReader(line for line in file if line.endswith("\n")))
        return Counter({name: int(value) for name, value in rows[-1].items()})


def drain_sites(pool, indices, signal_period_s):
    print(time.strftime("%T"), len(indices), "sites leave", file=sys.stderr)
    initial_counters = {index: pool.read_counters(index) for index in pool.processes}
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(indices)) as executor:
        delays = [signal_period_s * position / len(indices) for position in range(len(indices))]
        leaves = sorted(executor.map(pool.stop_site, indices, delays))
    duration_s = time.monotonic() - start_time
    increases = [pool.read_counters(index) - counters for index, counters in initial_counters.items()]
    report = {
        "exit_codes": Counter(exit_code for _, exit_code in leaves),
        "duration_s": round(duration_s, 1),
        "median_leave_s": round(leaves[len(leaves) // 2][0], 1),
        "longest_leave_s": round(leaves[-1][0], 1),
        "sent_mb": {
            name: total // 10**6
            for name, total in sum(increases, Counter()).items()
            if "sent_" in name and name.endswith("_bytes")
        },
        "max_received_mb": max(counters["network_received_bytes"] for counters in increases) // 10**6,
    }
    print(time.strftime("%T"), json.dumps(report), file=sys.stderr)
    return report


def wait_until(is_done):
    deadline = time.monotonic() + 600
    while not is_done():
        assert time.monotonic() < deadline, f"{is_done.__name__} is false after 600 s"
        time.sleep(2)


def run_drain(options, pool, programs):
    def is_replicated():
        status = programs.request_json("status")
        active_count = sum(site["state"] == "active" for site in status["sites"])
        return active_count == options.sites and status["under_replicated_shard_count"] == 0

    def is_state_checkpointed():
        holders = [each for each in programs.request_json("programs")["programs"] if each["name"] == "holder"]
        return all(each["checkpoint_task_count"] > 4 * PROGRAM_MB for each in holders)

    ring = programs.create_ring("ring", [PROGRAM_MB // 4, 100, 4000, options.steps, 24, options.seed])
    clients = [ring] * options.rings + [programs.create_forecast(options.seed)] * options.forecasts
    for index in range(options.sites):
        pool.start_site(index)
        time.sleep(0.1)
    wait_until(is_replicated)
    generator = random.Random(options.seed)
    items = {f"item-{index}": generator.randbytes(500_000) for index in range(40)}
    for name, value in items.items():
        programs.request_json("put", name, "-", stdin=value)
    holders = [programs.submit_holder(4 * PROGRAM_MB, 250_000) for _ in range(options.holders)]
    wait_until(is_state_checkpointed)

    desktops = generator.sample(range(options.servers, options.sites), options.sites - options.servers)
    first_count = options.sites * 200 // 420
    drain_ended = threading.Event()
    with ThreadPoolExecutor(len(clients)) as executor:
        try:
            futures = [executor.submit(repeat_until, drain_ended, client) for client in clients]
            time.sleep(30)
            phases = desktops[:first_count], desktops[first_count:]
            reports = [drain_sites(pool, indices, options.signal_period) for indices in phases]
        finally:
            drain_ended.set()
        for future in futures:
            future.result()
    states = Counter(site["state"] for site in programs.request_json("status")["sites"])
    assert states == {"active": options.servers}, f"some leavers did not hand over their data: {states}"
    programs.request_json("put", "resume", "-", stdin=b"1")
    for record_result in holders:
        record_result()
    for name, value in items.items():
        is_intact = programs.run_command("neap", "get", name, check=False).stdout == value
        programs.append_entry("item", name=name, expected=True, actual=is_intact)
    return reports


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_dir", type=Path, help="a new directory for the data, logs and counters")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--sites", type=int, default=420)
    parser.add_argument("--servers", type=int, default=5, help="number of always-on sites")
    parser.add_argument("--link-mbit", default="1000")
    parser.add_argument("--holders", type=int, default=15, help=f"number of idle programs of {PROGRAM_MB} MB")
    parser.add_argument("--rings", type=int, default=10, help=f"number of running programs of {PROGRAM_MB} MB")
    parser.add_argument("--steps", type=int, default=100, help="number of steps of a ring")
    parser.add_argument("--forecasts", type=int, default=3, help="number of verified forecasts")
    parser.add_argument("--signal-period", type=float, default=30, help="seconds over which a phase's leaves start")
    parser.add_argument("--site-option", action="append", default=[], help="an argument for every site")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main():
    options = parse_options()
    options.output_dir.mkdir(parents=True)
    with Pool(options) as pool:
        programs = LargePrograms(options.build_dir, pool)
        reports = run_drain(options, pool, programs)
        events = programs.request_json("history")["events"]
        programs.append_entry("history", events=events)
    results = [entry for entry in programs.entries if "expected" in entry]
    violations = [entry for entry in results if entry["actual"] != entry["expected"]]
    violations += [event for event in events if event["kind"] == "program_restarted"]
    violations += [report["exit_codes"] for report in reports if set(report["exit_codes"]) != {0}]
    summary = {
        "phases": reports,
        "result_counts": Counter(entry["kind"] for entry in results),
        "event_counts": Counter(event["kind"] for event in events),
        "violations": violations,
    }
    print(json.dumps(summary))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
