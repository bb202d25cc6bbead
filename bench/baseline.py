#!/usr/bin/env python3
"""Submits 60 flood forecasts at once to a local cluster, checks every file, and prints makespan and efficiency.

Makespan runs from the start of neap-flood, which generates the terrain, to its exit after the last output file.
Efficiency is the sequential driver's CPU time divided by makespan times cores. The driver is timed in the same run,
with one copy on each of those cores.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

CELL_SIZE_M = 5
MEMBER_COUNT = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--verify", action="store_true", help="run each forecast twice, as neap-flood does by default")
    parser.add_argument("--seed", type=int, default=1, help="selects the terrain, the storms and the members")
    parser.add_argument("--sites", type=int, default=32, help="one-worker site processes")
    parser.add_argument("--forecasts", type=int, default=60, help="forecasts of 8 members")
    parser.add_argument("--cells", type=int, default=5_000_000, help="cells of all catchments together")
    parser.add_argument("--duration-s", type=int, default=3600, help="simulated time of each forecast")
    parser.add_argument(
        "--build-dir", type=Path, default=Path(__file__).resolve().parents[1] / "build", help="holds bin/neap"
    )
    return parser.parse_args()


def write_scenarios(directory: Path, options: argparse.Namespace) -> list[Path]:
    """Catchment areas follow Zipf's law. Three local storms cross each catchment."""
    generator = random.Random(options.seed)
    ranks = range(1, options.forecasts + 1)
    paths = []
    for rank in ranks:
        side = math.sqrt(options.cells / rank / sum(1 / other for other in ranks))
        aspect = generator.uniform(0.8, 1.25)
        path = directory / f"forecast-{rank:02}.toml"
        rain_rows = [f"{index * options.duration_s / 6},{generator.uniform(60, 140):.1f}\n" for index in range(6)]
        path.with_suffix(".csv").write_text("time_s,rain_mm_per_h\n" + "".join(rain_rows))
        path.write_text(
            f'rainfall = "{path.stem}.csv"\n'
            f"duration_s = {options.duration_s}\n"
            f"members = {MEMBER_COUNT}\n"
            f"seed = {generator.getrandbits(32)}\n"
            f"terrain.columns = {math.ceil(side * aspect)}\n"
            f"terrain.rows = {math.ceil(side / aspect)}\n"
            f"terrain.cell_size_m = {CELL_SIZE_M}\n"
            "storms.count = 3\n"
            f"storms.radius_m = {side * CELL_SIZE_M / 4}\n"
            f"storms.speed_m_per_s = {side * CELL_SIZE_M / options.duration_s}\n"
        )
        paths.append(path)
    generator.shuffle(paths)
    return paths


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command[:2])} exited with code {result.returncode}")
    return result.stdout


def sum_field(report: str, field: str) -> Any:
    return sum(forecast[field] for forecast in json.loads(report)["forecasts"])


def get_daemon_cpu_s(cluster_directory: Path) -> float:
    """Returns the user and system time of the site processes, without their workers."""
    tick_count = 0
    for pid in (cluster_directory / "pids").read_text().split():
        tick_count += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def count_physical_cores() -> int:
    paths = [Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list") for cpu in os.sched_getaffinity(0)]
    return len({path.read_text() for path in paths})


def run_benchmark(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    neap = options.build_dir / "bin" / "neap"
    flood_command = [options.build_dir / "bin" / "neap-flood", "run", *write_scenarios(directory, options), "--json"]
    core_count = min(options.sites, count_physical_cores())
    sequential = run_command(
        *flood_command, "--output-dir", directory / "expected", "--sequential", "--jobs", core_count
    )

    cluster = directory / "cluster"
    try:
        run_command(neap, "cluster", "up", "--sites", options.sites, "--workers", 1, "--dir", cluster)
        connection = ["--connect", ",".join((cluster / "addresses").read_text().split()), "--key-file", cluster / "key"]
        start_daemon_cpu_s = get_daemon_cpu_s(cluster)
        verification = "--verify" if options.verify else "--no-verify"
        start_s = time.monotonic()
        distributed = run_command(*flood_command, verification, "--output-dir", directory / "actual", *connection)
        makespan_s = time.monotonic() - start_s
        daemon_cpu_s = get_daemon_cpu_s(cluster) - start_daemon_cpu_s
        sites = json.loads(run_command(neap, "status", "--json", *connection))["sites"]
    finally:
        run_command(neap, "cluster", "down", "--dir", cluster)

    comparison = subprocess.run(["diff", "-rq", directory / "expected", directory / "actual"], stdout=sys.stderr)
    site_task_counts = [site["counters"].get("committed_frame_count", 0) for site in sites]
    return {
        "setting": f"one host, {options.sites} sites, {core_count} cores, seed {options.seed}",
        "workload": f"{options.forecasts} forecasts, {options.cells} cells, {options.duration_s} s",
        "is_verified": options.verify,
        "correct": comparison.returncode == 0,
        "task_count": sum_field(distributed, "task_count"),
        "tasks_per_site": f"{min(site_task_counts)} to {max(site_task_counts)}",
        "sequential_cpu_s": round(sum_field(sequential, "useful_cpu_s"), 1),
        "task_run_time_s": round(sum_field(distributed, "cpu_s"), 1),
        "daemon_cpu_s": round(daemon_cpu_s, 1),
        "makespan_s": round(makespan_s, 2),
        "efficiency": round(sum_field(sequential, "useful_cpu_s") / (makespan_s * core_count), 3),
        "useful_cell_updates_per_s": round(sum_field(sequential, "cell_update_count") / makespan_s),
    }


def main() -> int:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="neap-baseline-") as directory:
        report = run_benchmark(Path(directory), options)
    for name, value in report.items():
        print(f"{name}: {value}")
    return 0 if report["correct"] else 1


if __name__ == "__main__":
    sys.exit(main())
