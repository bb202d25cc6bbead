"""Runs a forecast on a local cluster while one site joins, one leaves and one is killed, and verifies the result."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

INITIAL_SITE_COUNT = 4
SUBMISSION_SITE_INDEX = 0
LEAVING_SITE_INDEX = 1
OBSERVER_SITE_INDEX = 2
POLL_INTERVAL_S = 0.02


def print_progress(message: str) -> None:
    print(f"demo: {message}", file=sys.stderr)


class Cluster:
    """Site processes on this machine, controlled through the `neap` command."""

    def __init__(self, neap: Path, directory: Path) -> None:
        self.neap = neap
        self.directory = directory

    def run_neap(self, *arguments: str | Path) -> Any:
        return json.loads(subprocess.check_output([self.neap, *arguments, "--json"]))

    def query_cluster(self, *arguments: str) -> Any:
        return self.run_neap(*arguments, *self.get_connect_options(OBSERVER_SITE_INDEX))

    def get_address(self, site_index: int) -> str:
        return (self.directory / "addresses").read_text().split()[site_index]

    def get_pid(self, site_index: int) -> int:
        return int((self.directory / "pids").read_text().split()[site_index])

    def get_connect_options(self, site_index: int) -> list[str]:
        return ["--connect", self.get_address(site_index), "--key-file", str(self.directory / "key")]

    def start_sites(self, site_count: int) -> None:
        self.run_neap("cluster", "up", "--sites", str(site_count), "--dir", self.directory)

    def stop_sites(self) -> None:
        self.run_neap("cluster", "down", "--dir", self.directory)

    def find_running_program(self) -> Any:
        programs = self.query_cluster("programs")["programs"]
        return next((program for program in programs if program["state"] == "running"), None)

    def can_survive_crash_without(self, site_index: int) -> bool:
        status = self.query_cluster("status")
        online_addresses = [site["address"] for site in status["sites"] if site["state"] != "offline"]
        return self.get_address(site_index) not in online_addresses and status["under_replicated_shard_count"] == 0


def disturb_cluster(cluster: Cluster, forecast: "subprocess.Popen[bytes]") -> None:
    """Applies the join, the leave and the crash, and fails unless the forecast is still running after each."""

    def wait_until(predicate: Callable[[], bool]) -> None:
        while not predicate():
            if forecast.poll() is not None:
                raise RuntimeError(f"neap-flood exited {forecast.returncode} before the join, leave and crash")
            time.sleep(POLL_INTERVAL_S)

    def report_event(site_index: int, event: str) -> None:
        program = cluster.find_running_program()
        if program is None:
            raise RuntimeError(f"the forecast ended before a site {event}")
        fraction = program["completed_units"] / max(program["total_units"], 1)
        print_progress(f"{fraction:4.0%}  site {cluster.get_address(site_index)} {event}")

    wait_until(lambda: cluster.find_running_program() is not None)
    cluster.start_sites(INITIAL_SITE_COUNT + 1)
    report_event(INITIAL_SITE_COUNT, "joined")
    cluster.query_cluster("leave", cluster.get_address(LEAVING_SITE_INDEX))
    wait_until(lambda: cluster.can_survive_crash_without(LEAVING_SITE_INDEX))
    report_event(LEAVING_SITE_INDEX, "left")
    os.kill(cluster.get_pid(SUBMISSION_SITE_INDEX), signal.SIGKILL)
    report_event(SUBMISSION_SITE_INDEX, "was killed")


def run_on_cluster(cluster: Cluster, forecast_command: list[str | Path]) -> None:
    cluster.start_sites(INITIAL_SITE_COUNT)
    try:
        print_progress(f"{INITIAL_SITE_COUNT} sites are up; submitting to {cluster.get_address(SUBMISSION_SITE_INDEX)}")
        command = [*forecast_command, *cluster.get_connect_options(SUBMISSION_SITE_INDEX)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as forecast:
            try:
                disturb_cluster(cluster, forecast)
                if forecast.wait() != 0:
                    raise RuntimeError(f"neap-flood exited {forecast.returncode}")
            finally:
                forecast.kill()
    finally:
        cluster.stop_sites()


def run_demo(bin_directory: Path, scenario: Path, output_directory: Path, work_directory: Path) -> None:
    forecast_command: list[str | Path] = [bin_directory / "neap-flood", "run", scenario, "--output-dir"]
    run_on_cluster(Cluster(bin_directory / "neap", work_directory / "cluster"), [*forecast_command, output_directory])
    print_progress("the forecast finished; repeating it with --local")
    subprocess.check_output([*forecast_command, work_directory / "local", "--local"])
    files = {path.name: path.read_bytes() for path in (work_directory / "local").iterdir()}
    for name, expected in files.items():
        if (output_directory / name).read_bytes() != expected:
            raise RuntimeError(f"{output_directory / name} differs from the output of --local")
    print_progress(f"all {len(files)} files in {output_directory} are byte-identical to those of --local")
    summary = json.loads(files["summary.json"])
    print(json.dumps({key: summary[key] for key in ("max_depth_m", "volume_error")}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-dir", type=Path, required=True, help="directory of neap and neap-flood")
    parser.add_argument("--scenario", type=Path, required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    # SIGTERM unwinds as Ctrl-C does, so that the sites are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory(prefix="neap-demo-") as work_directory:
            run_demo(arguments.bin_dir, arguments.scenario, arguments.output_dir, Path(work_directory))
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"demo: {error}")
    except KeyboardInterrupt:
        sys.exit("demo: interrupted")


if __name__ == "__main__":
    main()
