"""Times puts, gets and the smallest program through the Python package, on the cluster of NEAP_CONNECT or locally."""

import argparse
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import neap
import numpy as np

# The array's size, and how often each operation runs.
ARRAY_CASES = [(1 << 10, 200), (1 << 20, 30), (60 << 20, 5), (256 << 20, 3)]


def print_duration(description: str, operation: Callable[[], object], run_count: int) -> None:
    durations_ms = []
    for _ in range(run_count):
        start_time = time.perf_counter()
        operation()
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    print(f"{description}: median {statistics.median(durations_ms):.2f} ms, maximum {max(durations_ms):.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module", type=Path, help="fibonacci.so")
    parser.add_argument("--local", action="store_true")
    arguments = parser.parse_args()
    with neap.start_local() if arguments.local else neap.connect() as pool:
        print_duration("smallest program", lambda: pool.submit(arguments.module, [1]).result(), 20)
        for byte_count, run_count in ARRAY_CASES:
            # Each put has new content, so that no site has its bytes already.
            arrays = [np.random.default_rng().random(byte_count // 8) for _ in range(run_count)]
            print_duration(f"put {byte_count >> 10} KiB", lambda: pool.update(benchmark=arrays.pop()), run_count)
            print_duration(f"get {byte_count >> 10} KiB", lambda: pool["benchmark"], run_count)
        del pool["benchmark"]


if __name__ == "__main__":
    main()
