"""Runs Neap, Ray, Dask and MPI alternately with 16 workers each, and prints a Markdown table of the results."""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
ROW_TITLES = {
    "empty-tasks": "Empty tasks a second",
    "shortest-task": "Shortest stencil task at 50% efficiency, ms",
    "stencil-1": "Stencil efficiency at 1 ms, %",
    "stencil-10": "Stencil efficiency at 10 ms, %",
    "stencil-100": "Stencil efficiency at 100 ms, %",
    "hot-items": "Hot-item updates a second, which the peers sum in each writer",
    "hot-actor": "Hot-item updates a second, which the peers send to an actor",
    "kill": "Time lost to one killed site, s",
}
SYSTEMS = ["Neap", "Ray", "Dask", "MPI"]
# MPI has no tasks or actors, and aborts when a rank dies.
UNSUPPORTED_CELLS = {("MPI", "empty-tasks"), ("MPI", "hot-actor"), ("MPI", "kill")}
# TCP, like the other systems, instead of shared memory. With `-m mpi4py`, an exception aborts all ranks.
MPI_COMMAND = (
    "MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp "
    "mpiexec -launcher fork -hosts 127.0.0.1 -iface lo -n 16 python -m mpi4py"
).split()
MAX_LOG_LENGTH = 3000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("isolation_command", type=Path, help="the wrapper of each driver; see docs/benchmarks.md")
    parser.add_argument("--rows", nargs="+", choices=list(ROW_TITLES), default=list(ROW_TITLES), help="what to measure")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="what to run")
    parser.add_argument("--repetitions", type=int, default=3, help="measurements of each cell")
    parser.add_argument("--duration-s", type=float, default=4, help="approximate length of a measured run")
    parser.add_argument("--round-tasks", type=int, default=32, help="hot-item updates for each writer and round")
    parser.add_argument("--build-dir", type=Path, default=SOURCE_DIRECTORY.parents[1] / "build", help="holds bin/neap")
    return parser.parse_args()


def run_driver(options: argparse.Namespace, system: str, rows: list[str]) -> dict[str, float]:
    """Returns the values of the rows that the driver completed."""
    environment = [
        f"PYTHONPATH={SOURCE_DIRECTORY}",
        f"NEAP_BUILD_DIR={options.build_dir.resolve()}",
        f"NEAP_ROUND_TASKS={options.round_tasks}",
    ]
    driver = [*(MPI_COMMAND if system == "MPI" else ["python"]), SOURCE_DIRECTORY / f"{system.lower()}_driver.py"]
    with tempfile.NamedTemporaryFile("r") as results_file, tempfile.TemporaryFile("w+", errors="replace") as log_file:
        command = [
            options.isolation_command,
            "env",
            *environment,
            *driver,
            results_file.name,
            options.duration_s,
            *rows,
        ]
        subprocess.run(
            [str(argument) for argument in command], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
        )
        values: dict[str, float] = dict(map(json.loads, results_file))
        if len(values) < len(rows):
            log_file.seek(0)
            print(f"{system} failed:\n{log_file.read()[-MAX_LOG_LENGTH:]}", file=sys.stderr)
    print(f"{system}: {values}", file=sys.stderr)
    return values


def format_value(value: float) -> str:
    if value in (0, math.inf):
        return "below the range" if value == 0 else "above the range"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: list[float | None]) -> str:
    """Shows the median, then every run in order."""
    completed_values = [value for value in values if value is not None]
    runs = " / ".join("failed" if value is None else format_value(value) for value in values)
    return f"**{format_value(statistics.median(completed_values))}** ({runs})" if len(completed_values) > 1 else runs


def main() -> int:
    options = parse_arguments()
    cells: dict[tuple[str, str], list[float | None]] = defaultdict(list)
    for _ in range(options.repetitions):
        # The kill row gets a cluster of its own, because Ray needs another configuration for it.
        for is_kill_row in (False, True):
            for system in options.systems:
                rows = [
                    row
                    for row in options.rows
                    if (row == "kill") == is_kill_row and (system, row) not in UNSUPPORTED_CELLS
                ]
                values = run_driver(options, system, rows) if rows else {}
                for row in rows:
                    cells[system, row].append(values.get(row))
    print("| Measure |", " | ".join(options.systems), "|\n" + "|---" * (len(options.systems) + 1) + "|")
    for row in options.rows:
        print(f"| {ROW_TITLES[row]} |", " | ".join(format_cell(cells[system, row]) for system in options.systems), "|")
    return 1 if any(None in values for values in cells.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
