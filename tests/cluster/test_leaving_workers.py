"""A leave gives the machine's cores back at once, however long the handover takes."""

import signal
from pathlib import Path

from commands import get_module_path, wait_until


def list_runnable_workers(site_pid):
    pids = []
    for pid in Path(f"/proc/{site_pid}/task/{site_pid}/children").read_text().split():
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:  # The worker has been reaped.
            continue
        state, user_tick_count = fields[0], int(fields[11])
        if state == "R" and user_tick_count >= 10:
            pids.append(pid)
    return pids


def test_leaver_stops_a_running_task_before_its_handover_ends(start_cluster):
    servers = start_cluster(3, "--workers", 0)
    desktop = start_cluster(1, join=servers)
    [site_pid] = desktop.pids
    servers.submit_program(get_module_path("scripted_actions"), "--", "loop")
    wait_until(lambda: list_runnable_workers(site_pid), "the endless task runs")
    for index in range(3):
        servers.signal_site(index, signal.SIGSTOP)  # The leaver waits at least 6 s for silent voters.
    desktop.signal_site(0, signal.SIGTERM)
    wait_until(lambda: not list_runnable_workers(site_pid), "no worker runs", timeout_s=4)
    assert desktop.wait_for_exit(0) == 0
