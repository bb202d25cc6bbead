"""Runs Neap, MPI and StarPU alternately on the same cores, with one process for each core and none spare.

It prints a Markdown table, and exits with 1 if a run fails or has a wrong answer. Bytes are those of the loopback
interface, so run it in a network namespace of its own.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TILES_PER_CORE = 16
TILE_SIDE = 384
# `neap bench example` sizes the matrix by this nominal time of an update.
NOMINAL_UPDATE_S = 0.01
# Shorter tasks count as this long when a run is sized, so that a slow system does not take minutes.
MIN_SIZED_TASK_MS = 0.3
RUN_TIMEOUT_S = 600
# TCP instead of shared memory. A rank that waits leaves its core to StarPU's worker.
MPI_OPTIONS = (
    "--allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 --mca btl tcp,self "
    "--mca btl_tcp_if_include lo --mca oob_tcp_if_include lo --mca mpi_yield_when_idle 1"
).split()


@dataclass
class Measurement:
    makespan_s: float
    efficiency: float
    sent_bytes: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cores", type=int, default=6, help="how many of this process's CPUs to use")
    parser.add_argument("--task-ms", type=float, nargs="*", default=[0.05, 0.3, 1, 10], help="of the stencil")
    parser.add_argument("--duration-s", type=float, default=3, help="of a stencil at efficiency 1")
    parser.add_argument("--tiles-per-side", type=int, default=26, help="of the Cholesky matrix; 0 omits it")
    parser.add_argument("--repetitions", type=int, default=3, help="measurements of each cell")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    options = parser.parse_args()
    if not 2 <= options.cores <= len(os.sched_getaffinity(0)):
        parser.error(f"--cores is {options.cores}, expected 2 to {len(os.sched_getaffinity(0))}")
    if not (options.build_dir / "peers" / "mpi_stencil").exists():
        parser.error("install libopenmpi-dev and libstarpu-dev, rerun cmake, and build the target native_peers")
    return options


def read_loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if line.strip().startswith("lo:"))


def run_command(*command: object) -> dict[str, Any]:
    """Returns the JSON output, with the loopback traffic as `loopback_bytes`."""
    start_bytes = read_loopback_bytes()
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, timeout=RUN_TIMEOUT_S)
    if result.returncode != 0:
        sys.exit(f"{' '.join(result.args)} exited with {result.returncode}:\n{result.stderr}")
    return {**json.loads(result.stdout), "loopback_bytes": read_loopback_bytes() - start_bytes}


class Comparison:
    def __init__(self, build_directory: Path, cpus: list[int], work_directory: Path) -> None:
        self.build_directory = build_directory
        self.cpus = cpus
        self.work_directory = work_directory
        self.measurements: dict[tuple[str, str], list[Measurement]] = defaultdict(list)

    def run_neap(self, *arguments: object) -> dict[str, Any]:
        options = [f"--sites={len(self.cpus)}", "--confine", "--json"]
        return run_command(self.build_directory / "bin" / "neap", "bench", *arguments, *options)

    def run_ranks(self, program: str, *arguments: object) -> dict[str, Any]:
        command: list[object] = []
        for cpu in self.cpus:
            # Ranks that share a calibration directory can abort at startup.
            environment = [f"STARPU_HOME={self.work_directory / str(cpu)}", "STARPU_NCPU=1", "STARPU_SCHED=prio"]
            environment += ["STARPU_WORKERS_NOBIND=1", "STARPU_SILENT=1"]
            executable = self.build_directory / "peers" / program
            command += [":", "-n", 1, "taskset", "-c", cpu, "env", *environment, executable, *arguments]
        return run_command("mpirun", *MPI_OPTIONS, *command[1:])

    def add_measurement(self, workload: str, system: str, report: dict[str, Any], sequential_s: float) -> None:
        if not report["correct"]:
            sys.exit(f"{system} computed a wrong answer in {workload}")
        efficiency = sequential_s / report["makespan_s"] / len(self.cpus)
        self.measurements[workload, system].append(
            Measurement(report["makespan_s"], efficiency, report["loopback_bytes"])
        )

    def compare_stencil(self, task_ms: float, duration_s: float) -> None:
        step_count = max(round(1e3 * duration_s / max(task_ms, MIN_SIZED_TASK_MS) / TILES_PER_CORE), 1)
        task_count = step_count * TILES_PER_CORE * len(self.cpus)
        reports = {
            "Neap": self.run_neap("stencil", f"--task-ms={task_ms}", f"--tasks={task_count}"),
            "MPI": self.run_ranks("mpi_stencil", step_count, task_ms),
        }
        for system, report in reports.items():
            self.add_measurement(f"Stencil, {task_ms:g} ms", system, report, report["sequential_cpu_s"])

    def compare_cholesky(self, tiles_per_side: int) -> None:
        """All systems are held against the sequential time that `neap bench` has measured."""
        duration_s = tiles_per_side**3 * NOMINAL_UPDATE_S / 6 / len(self.cpus)
        cache_path = self.work_directory / "references"
        report = self.run_neap("example", "--variant=cholesky", f"--duration={duration_s}", "--cache-file", cache_path)
        if report["sizes"]["arguments"] != [tiles_per_side, TILE_SIDE]:
            sys.exit(f"Neap ran the sizes {report['sizes']['arguments']}, expected {[tiles_per_side, TILE_SIDE]}")
        expected_output = json.loads(cache_path.read_text().split(" ", 1)[1])
        self.add_measurement("Cholesky", "Neap", report, report["sequential_cpu_s"])
        for system, program in (("MPI", "mpi_cholesky"), ("StarPU", "starpu_cholesky")):
            if (self.build_directory / "peers" / program).exists():
                peer_report = self.run_ranks(program, tiles_per_side, TILE_SIDE)
                peer_report["correct"] = expected_output == f"checksum: {peer_report['checksum']}\n"
                self.add_measurement("Cholesky", system, peer_report, report["sequential_cpu_s"])


def format_cell(values: list[float], decimal_count: int) -> str:
    median, least, greatest = (
        f"{value:.{decimal_count}f}" for value in (statistics.median(values), min(values), max(values))
    )
    return f"{median} ({least} to {greatest})" if len(values) > 1 else median


def main() -> None:
    options = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))[: options.cores]
    os.sched_setaffinity(0, cpus)
    with tempfile.TemporaryDirectory() as work_directory:
        comparison = Comparison(options.build_dir, cpus, Path(work_directory))
        for _ in range(options.repetitions):
            for task_ms in options.task_ms:
                comparison.compare_stencil(task_ms, options.duration_s)
            if options.tiles_per_side > 0:
                comparison.compare_cholesky(options.tiles_per_side)
    print("| Workload | System | Seconds | Efficiency, % | Sent, MB |\n|---|---|---|---|---|")
    for (workload, system), runs in comparison.measurements.items():
        cells = [
            format_cell([run.makespan_s for run in runs], 2),
            format_cell([100 * run.efficiency for run in runs], 0),
            format_cell([run.sent_bytes / 1e6 for run in runs], 0),
        ]
        print(f"| {workload} | {system} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
