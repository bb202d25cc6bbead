"""Times Executor.map of trivial calls on the cluster of NEAP_CONNECT, or on a local Dask cluster of the same size."""

import argparse
import time
from collections.abc import Callable
from importlib import import_module
from typing import Any


def add_one(value: int) -> int:
    return value + 1


def print_rates(map_calls: Callable[[range], Any], call_counts: list[int]) -> None:
    first_value = 0
    for call_count in call_counts:
        values = range(first_value, first_value + call_count)
        first_value += call_count
        start_time = time.perf_counter()
        assert list(map_calls(values)) == [value + 1 for value in values]
        duration_s = time.perf_counter() - start_time
        print(f"{call_count} calls: {duration_s:.2f} s, {call_count / duration_s:.0f} a second", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("call_counts", type=int, nargs="+")
    parser.add_argument("--dask-workers", type=int)
    parser.add_argument("--verify", action="store_true")
    arguments = parser.parse_args()
    if arguments.dask_workers:
        options = {"n_workers": arguments.dask_workers, "threads_per_worker": 1, "dashboard_address": None}
        with import_module("distributed").Client(**options) as client:
            print_rates(lambda values: client.gather(client.map(add_one, values)), arguments.call_counts)
    else:
        with import_module("neap").connect().executor(verify=arguments.verify) as executor:
            print_rates(lambda values: executor.map(add_one, values), arguments.call_counts)


if __name__ == "__main__":
    main()
