#!/usr/bin/env python3
"""Like run_chaos.py, with sites of several workers, joins, bit flips, the faults of machine_faults.py and the
clients of large_programs.py. Two sites have small memory caps. One computes wrongly, and is quarantined first.

It also checks:
P1  No program rolls back after one crash or pause, nor (P4) after a leave, unless a shard was under-replicated.
P2  No task reads a stale or torn copy of a named item.
P3  Stencils equal `--local`, forecasts equal `--sequential`, and no audit finds a mismatch after the quarantine.
P7  The same holds while bits flip in the memory and the files that hold committed values.
P8  No rollback discards more than one loss bound of progress.
"""

import argparse
import itertools
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bit_flips import damage_pages
from check_record import check_record, print_report
from faults import FaultInjector
from large_programs import TIMEOUT_S, LargePrograms, generate_table_words
from machine_faults import MachineFaultInjector
from proxied_cluster import ProxiedCluster

WORKER_COUNTS = [3, 1, 2, 1, 1, 1, 1, 2, 1]
SITE_OPTIONS = {2: ["--memory", "256M"], 3: ["--memory", "128M"]}
INITIAL_SITE_COUNT = 7
QUARANTINED_INDEX = INITIAL_SITE_COUNT - 1
LOSS_BOUND_S = 60


def create_clients(programs, seed, long_step_count):
    return [
        programs.create_ring("long_ring", [16, 40, 20000, long_step_count, 24, seed]),
        programs.create_ring("short_ring", [9, 20, 40000, 30, 24, seed + 1]),
        programs.create_ring("durable_ring", [4, 4, 6000, 15, 24, seed + 1], "--durable"),
        programs.create_ring("verified_ring", [5, 8, 9000, 15, 24, seed + 1], "--verify"),
        programs.create_forecast(seed),
        programs.create_version_readers(120),
        programs.create_version_readers(150_000),
    ]


def inject_faults(cluster, programs, machine_faults, seed, random_fault_count):
    generator = random.Random(seed)
    injector = FaultInjector(cluster, generator)
    table_words = set(generate_table_words(seed))  # Only the first task of long_ring has them as an unfinished output.

    def record_fault(inject_fault, *arguments):
        time.sleep(generator.uniform(2, 6))
        programs.append_entry("fault", name=inject_fault.__name__)
        print(time.strftime("%T"), inject_fault.__name__, file=sys.stderr)
        inject_fault(*arguments)

    for index in cluster.indices[INITIAL_SITE_COUNT:]:
        record_fault(cluster.start_site, index)
    single_faults = [injector.kill_site, injector.terminate_sites, injector.pause_site]
    for inject_fault in [*single_faults * 2, machine_faults.restart_with_damaged_disk, machine_faults.remove_machine]:
        time.sleep(2)
        cluster.wait_until_replicated()
        record_fault(inject_fault)
    cluster.wait_until_replicated()
    programs.record_progress()
    programs.append_entry("end_of_isolated_faults")

    faults = [*single_faults, injector.kill_two_sites, injector.kill_two_sites, injector.kill_all_sites]
    faults += [machine_faults.restart_with_damaged_disk, machine_faults.kill_all_sites_and_damage_checkpoints]
    faults += [machine_faults.remove_machine]
    faults += generator.choices(injector.list_faults(), k=random_fault_count)
    for inject_fault in generator.sample(faults, len(faults)):
        time.sleep(2)
        pid = cluster.network.pids[generator.choice(cluster.indices)]
        programs.append_entry("bit_flips", page_count=damage_pages(pid, "-arena", table_words))
        if capped_indices := [index for index in SITE_OPTIONS if index in cluster.indices]:
            pid = cluster.network.pids[generator.choice(capped_indices)]
            programs.append_entry("spill_bit_flips", page_count=damage_pages(pid, "spill-", table_words))
        record_fault(inject_fault)
    cluster.wait_until_replicated()


def check_isolated_faults(entries):
    entries = itertools.takewhile(lambda entry: entry["kind"] != "end_of_isolated_faults", entries)
    programs = [program for entry in entries for program in entry.get("programs", [])]
    attempts = {(each["name"], each["attempt_number"], each["verification_run_count"] > 0) for each in programs}
    for name, attempt_number, is_verified in sorted(attempts):
        if attempt_number > (2 if is_verified else 1):
            yield f"P1 or P4: program {name} began attempt {attempt_number} after an isolated fault"


def measure_losses(entries):
    """Yields, for each fall in a program's task count, the time in which it had committed the lost tasks."""
    samples_by_id = defaultdict(list)
    rollback_counts = {}
    for entry in entries:
        for program in entry.get("programs", []):
            samples = samples_by_id[program["id"]]
            lost_times = [unix_s for unix_s, task_count in samples if task_count > program["task_count"]]
            has_rolled_back = program["rollback_count"] > rollback_counts.get(program["id"], 0)
            rollback_counts[program["id"]] = program["rollback_count"]
            # The next run of a verified program counts its tasks from 0.
            if lost_times and (has_rolled_back or not program["verification_run_count"]):
                yield program["name"], round(lost_times[-1] - lost_times[0], 1)
            del samples[len(samples) - len(lost_times) :]
            if not samples or samples[-1][1] < program["task_count"]:
                samples.append((entry["unix_s"], program["task_count"]))


def sum_counters(entries):
    """Returns lower bounds: a site's counters restart with it, and are only sampled."""
    totals, previous_values = Counter(), Counter()
    for site in (site for entry in entries if entry["kind"] == "status" for site in entry["status"]["sites"]):
        for name, value in site["counters"].items():
            totals[name] += max(0, value - previous_values[site["address"], name])
            previous_values[site["address"], name] = value
    return totals


def measure_memory(entries):
    """Returns the peaks of the sampled counters of the sites in SITE_OPTIONS, by their memory cap in MiB."""
    peaks = defaultdict(Counter)
    for site in (site for entry in entries if entry["kind"] == "status" for site in entry["status"]["sites"]):
        if 0 < (cap_bytes := site["counters"].get("memory_cap_bytes", 0)) <= 2**28:
            peaks[cap_bytes >> 20] |= {name: site["counters"][name] for name in ("resident_bytes", "spilled_bytes")}
    return peaks


def check_large_record(entries):
    results = [entry for entry in entries if "expected" in entry]
    losses = sorted(measure_losses(entries), key=lambda loss: -loss[1])
    counters = sum_counters(entries)
    wrong_results = [entry for entry in results if entry["actual"] != entry["expected"]]
    violations = [f"P2 or P3: {entry}" for entry in wrong_results]
    violations += [f"P8: {name} lost {loss_s} s" for name, loss_s in losses if loss_s > LOSS_BOUND_S]
    violations += check_isolated_faults(entries)
    first_status = next(entry for entry in entries if entry["kind"] == "status")
    if mismatch_count := (counters - sum_counters([first_status]))["audit_mismatch_count"]:
        violations.append(f"P3: {mismatch_count} audits found a mismatch after the quarantine")
    memory_peaks = measure_memory(entries)
    for cap_mib, peaks in memory_peaks.items():
        if peaks["resident_bytes"] > cap_mib << 20:
            violations.append(f"a site with a memory cap of {cap_mib} MiB had {peaks['resident_bytes']} resident bytes")
    return violations, {
        "fault_counts": Counter(entry["name"] for entry in entries if entry["kind"] == "fault"),
        "large_program_counts": Counter(entry["kind"] for entry in results),
        "wrong_output_counts": Counter(entry["kind"] for entry in wrong_results),
        "bit_flip_count": sum(entry.get("page_count", 0) for entry in entries),
        "spill_bit_flip_count": sum(entry["page_count"] for entry in entries if entry["kind"] == "spill_bit_flips"),
        "damaged_checkpoint_file_count": sum(entry.get("file_count", 0) for entry in entries),
        "damaged_store_exit_codes": [entry["exit_code"] for entry in entries if entry["kind"] == "damaged_store"],
        "memory_peaks": memory_peaks,
        "largest_losses_s": losses[:5],
        "counters": counters,
    }


def repeat_until(stop_event, run_client):
    while not stop_event.is_set():
        run_client()


def run_large_chaos(build_directory, output_directory, seed, random_fault_count, long_step_count):
    output_directory.mkdir(parents=True)
    faults_ended, clients_ended = threading.Event(), threading.Event()
    with ProxiedCluster(build_directory, output_directory, len(WORKER_COUNTS)) as cluster:
        cluster.worker_counts = WORKER_COUNTS
        cluster.site_options = SITE_OPTIONS
        programs = LargePrograms(build_directory, cluster)
        clients = create_clients(programs, seed, long_step_count)
        for index in range(QUARANTINED_INDEX):
            cluster.start_site(index)
        machine_faults = MachineFaultInjector(build_directory, cluster, programs, random.Random(seed))
        machine_faults.quarantine_site(QUARANTINED_INDEX)
        programs.record_progress()
        command = [build_directory / "test_bin" / "chaos_workload", build_directory / "modules", output_directory]
        workload = subprocess.Popen([*command, str(seed)], env=cluster.environment)
        with workload, ThreadPoolExecutor(len(clients) + 1) as executor:
            try:
                sampler = executor.submit(repeat_until, clients_ended, programs.record_progress)
                futures = [executor.submit(repeat_until, faults_ended, client) for client in clients]
                inject_faults(cluster, programs, machine_faults, seed, random_fault_count)
                faults_ended.set()
                for future in futures:
                    future.result()
                clients_ended.set()
                sampler.result()
                workload.terminate()  # Its final listing must contain none of the other clients' programs.
                assert workload.wait(TIMEOUT_S) == 0, f"the workload exited {workload.returncode}"
            finally:
                faults_ended.set()
                clients_ended.set()
                workload.kill()
        cluster.wait_until_replicated()
        programs.append_entry("history", events=programs.request_json("history")["events"])
    violations, summary = check_large_record(programs.entries)
    report = summary | check_record(build_directory, output_directory, [cluster.addresses[QUARANTINED_INDEX]])
    report["violations"] += violations
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--random-fault-count", type=int, default=3, help="faults beyond the 19 of every run")
    parser.add_argument("--long-step-count", type=int, default=100, help="steps of the stencil that has checkpoints")
    sys.exit(print_report(run_large_chaos(**vars(parser.parse_args()))))
