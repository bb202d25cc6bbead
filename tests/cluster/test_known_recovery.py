"""Open bugs of recovery, restore, placement and membership."""

import signal
import time

from commands import get_module_path, wait_until
from known_bugs import mark_known_bug, poll_condition, verify_promise
from test_history import list_events
from test_recovery import recover_cluster, stop_sites

FIBONACCI = (get_module_path("fibonacci"), "--", 10)


def start_pool(start_cluster, worker_count):
    """Returns two always-on sites, which hold all catalog shards, and three other sites."""
    servers = start_cluster(2, "--always-on", "--workers", 0)
    desktops = start_cluster(3, "--workers", worker_count, join=servers)
    servers.wait_until_replicated()
    return servers, desktops


def recover_without_servers(servers, desktops):
    stop_sites(servers, range(2), signal.SIGKILL)
    wait_until(lambda: desktops.get_active_addresses() == set(desktops.addresses), "both servers are suspect")
    assert recover_cluster(desktops)["lost_catalog_shard_count"] == 32
    desktops.wait_until_replicated()


@mark_known_bug("known-n9-two-machines-lose-results")
def test_result_outlives_two_machines(start_cluster):
    servers, desktops = start_pool(start_cluster, 1)
    program_id = desktops.submit_program(*FIBONACCI)
    assert desktops.run_neap("result", program_id).stdout == b"55\n"
    recover_without_servers(servers, desktops)
    result = desktops.run_neap("result", program_id, expected_exit_code=None)
    verify_promise("recovery" not in result.stderr, result.stderr)
    assert result.stdout == b"55\n"


@mark_known_bug("waiting-program-has-two-copies")
def test_program_that_waits_for_workers_outlives_two_machines(start_cluster):
    servers, desktops = start_pool(start_cluster, 0)
    program_id = desktops.submit_program(*FIBONACCI)
    time.sleep(12)  # The promise excludes a program's first 10 s.
    recover_without_servers(servers, desktops)
    start_cluster(1, join=desktops)
    result = desktops.run_neap("result", program_id, expected_exit_code=None)
    verify_promise("recovery" not in result.stderr, result.stderr)
    assert result.stdout == b"55\n"


@mark_known_bug("recovery-erases-history-silently")
def test_history_reports_a_recovery_that_erased_it(start_cluster):
    servers, desktops = start_pool(start_cluster, 0)
    wait_until(lambda: list_events(desktops), "the history has the joins")
    recover_without_servers(servers, desktops)
    is_reported = poll_condition(lambda: any("recover" in event["text"] for event in list_events(desktops)), 3)
    verify_promise(is_reported, f"no event mentions the recovery: {list_events(desktops)}")
