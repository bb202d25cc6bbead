"""Sites whose workers are killed, stopped or short of memory."""

import contextlib
import os
import resource
import signal
import threading
from pathlib import Path

import pytest

from commands import NEAP, get_module_path, run_command, wait_until

HASHING_TASKS = get_module_path("hashing_tasks")
ITERATION_COUNT = 2_000_000


def compute_expected_output(*arguments):
    return run_command(NEAP, "run", "--local", "--workers", 2, HASHING_TASKS, "--", *arguments).stdout


def list_worker_pids(site_pid):
    return [int(pid) for pid in Path(f"/proc/{site_pid}/task/{site_pid}/children").read_text().split()]


def limit_memory(pid):
    resource.prlimit(pid, resource.RLIMIT_AS, (1, 1))


@contextlib.contextmanager
def disturb_workers(site_pid, disturb_worker):
    """Calls `disturb_worker` with the pid of each of the site's workers, every few milliseconds."""
    is_finished = threading.Event()

    def run_loop():
        while not is_finished.wait(0.005):
            for pid in list_worker_pids(site_pid):
                with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                    # Until its exec, a child shares the memory of the site, which waits for it.
                    if Path(f"/proc/{pid}/comm").read_text() == "neap-worker\n":
                        disturb_worker(pid)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def get_suspension_reason(cluster, address):
    return next(site for site in cluster.get_status()["sites"] if site["address"] == address)["suspension_reason"]


def wait_for_suspension(cluster, address, allocated_mib):
    """Runs an endless program until the site is suspended, and returns the line of `neap status` that says why."""
    program_id = cluster.submit_program(HASHING_TASKS, "--", "phases", 12, 10**9, ITERATION_COUNT, allocated_mib)

    def find_line():
        lines = cluster.run_neap("status").stdout.decode().splitlines()
        return next((line for line in lines if line.startswith(f"{address} is suspended")), None)

    line = wait_until(find_line, "the site is suspended")
    assert cluster.get_program(program_id)["state"] == "running"
    cluster.run_neap("cancel", program_id)
    return line


@pytest.mark.parametrize(
    "disturb_worker",
    [lambda pid: os.kill(pid, signal.SIGKILL), lambda pid: os.kill(pid, signal.SIGSTOP), limit_memory],
    ids=["killed", "stopped", "out_of_memory"],
)
def test_broken_site_fails_no_program_and_is_suspended(cluster, disturb_worker):
    address = cluster.addresses[3]
    with disturb_workers(cluster.pids[3], disturb_worker):
        for shape in ["phases", "chains"]:
            arguments = (shape, 12, 2, ITERATION_COUNT, 40)
            assert cluster.run_neap("run", HASHING_TASKS, "--", *arguments).stdout == compute_expected_output(
                *arguments
            )
        wait_for_suspension(cluster, address, 40)
    cluster.run_neap("readmit", address)
    assert not get_suspension_reason(cluster, address)


def test_task_over_one_sites_memory_cap_runs_on_the_others(start_cluster):
    cluster = start_cluster(2)
    [address] = start_cluster(1, "--worker-memory", "128M", join=cluster).addresses
    assert "exceeded the memory cap of 128 MiB" in wait_for_suspension(cluster, address, 300)


def test_task_over_every_memory_cap_fails_only_its_program(start_cluster):
    cluster = start_cluster(3, "--worker-memory", "128M")
    result = cluster.run_neap("run", HASHING_TASKS, "--", "phases", 6, 1, 10**15, 300, expected_exit_code=1)
    assert "exceeded the memory cap of 128 MiB" in result.stderr and "on 3 sites" in result.stderr
    assert not any(get_suspension_reason(cluster, address) for address in cluster.addresses)
    assert cluster.run_neap("run", HASHING_TASKS, "--", "chains", 4, 4).stdout == compute_expected_output(
        "chains", 4, 4
    )


def test_first_site_with_workers_does_not_fail_a_program(start_cluster):
    cluster = start_cluster(3, "--workers", 0)
    arguments = ("phases", 1, 1, 1, 300)
    program_id = cluster.submit_program(HASHING_TASKS, "--", *arguments)
    start_cluster(1, "--worker-memory", "128M", join=cluster)
    wait_until(
        lambda: b"waits for another to join" in cluster.run_neap("explain", program_id).stdout,
        "the task has used up its runs",
    )
    start_cluster(1, "--worker-memory", "1G", join=cluster)
    assert cluster.run_neap("result", program_id).stdout == compute_expected_output(*arguments)


def test_tasks_that_exceed_the_memory_cap_together_run_in_turn(start_cluster):
    cluster = start_cluster(2, "--worker-memory", "256M", "--workers", 3)
    arguments = ("phases", 8, 1, 10 * ITERATION_COUNT, 150)
    worker_pids = set()
    with disturb_workers(cluster.pids[0], worker_pids.add), disturb_workers(cluster.pids[1], worker_pids.add):
        program_id = cluster.submit_program(HASHING_TASKS, "--", "phases", 6, 1, 10**15, 150)
        wait_until(
            lambda: len(worker_pids) > 2 and all(len(list_worker_pids(pid)) == 1 for pid in cluster.pids),
            "each site keeps one worker",
        )
    cluster.run_neap("cancel", program_id)
    assert cluster.run_neap("run", HASHING_TASKS, "--", *arguments).stdout == compute_expected_output(*arguments)


def test_stopped_worker_is_replaced_if_no_other_site_has_workers(start_cluster):
    cluster = start_cluster(2, "--workers", 0)
    [site_pid] = start_cluster(1, join=cluster).pids
    arguments = ("chains", 1, 100, ITERATION_COUNT)
    stopped_pids = []

    def stop_first_worker(pid):
        if not stopped_pids:
            os.kill(pid, signal.SIGSTOP)
            stopped_pids.append(pid)

    with disturb_workers(site_pid, stop_first_worker):
        assert cluster.run_neap("run", HASHING_TASKS, "--", *arguments).stdout == compute_expected_output(*arguments)
    assert stopped_pids
