#!/usr/bin/env python3
"""Runs chaos_workload against site processes on this host while they fail, then checks its record.

It needs only the standard library and a build directory, which can be a copy. To test separate machines, start their
sites and inject faults by other means, run chaos_workload on one more machine, and then run check_record.py.
"""

import argparse
import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from check_record import check_record, print_report
from faults import FaultInjector
from proxied_cluster import ProxiedCluster

WORKLOAD_EXIT_TIMEOUT_S = 600


def inject_faults(cluster, seed, round_count):
    """Injects every kind of fault once in each round, and returns the counts by name."""
    generator = random.Random(seed)
    faults = FaultInjector(cluster, generator).list_faults()
    fault_counts = Counter()
    for _ in range(round_count):
        for inject_fault in generator.sample(faults, len(faults)):
            time.sleep(generator.uniform(1, 4))
            print(time.strftime("%T"), inject_fault.__name__, file=sys.stderr)
            inject_fault()
            fault_counts[inject_fault.__name__] += 1
        cluster.wait_until_replicated()
    return fault_counts


def run_chaos(build_directory, output_directory, seed, site_count, round_count):
    """Returns the report of check_record(), with the fault counts."""
    output_directory.mkdir(parents=True)
    with ProxiedCluster(build_directory, output_directory, site_count) as cluster:
        for index in cluster.indices:
            cluster.start_site(index)
        cluster.wait_until_replicated()
        command = [build_directory / "test_bin" / "chaos_workload", build_directory / "modules", output_directory]
        with subprocess.Popen([*command, str(seed)], env=cluster.environment) as workload:
            try:
                fault_counts = inject_faults(cluster, seed, round_count)
                workload.terminate()
                assert workload.wait(WORKLOAD_EXIT_TIMEOUT_S) == 0, f"the workload exited {workload.returncode}"
            finally:
                workload.kill()
        cluster.wait_until_replicated()
    report = {"fault_counts": fault_counts, "blocked_transfer_count": cluster.network.blocked_transfer_count}
    return report | check_record(build_directory, output_directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for the record and the sites' files")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the requests, not their timing")
    parser.add_argument("--site-count", type=int, default=6)
    parser.add_argument("--round-count", type=int, default=1, help="a round has every fault, and takes about a minute")
    sys.exit(print_report(run_chaos(**vars(parser.parse_args()))))
