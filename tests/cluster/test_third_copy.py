"""New programs and results outlive both machines that hold the catalog."""

import signal

from commands import get_module_path, wait_until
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


def test_result_outlives_two_machines(start_cluster):
    servers, desktops = start_pool(start_cluster, 1)
    program_id = desktops.submit_program(*FIBONACCI)
    assert desktops.run_neap("result", program_id).stdout == b"55\n"
    recover_without_servers(servers, desktops)
    result = desktops.run_neap("result", program_id)
    assert result.stdout == b"55\n"


def test_program_that_waits_for_workers_outlives_two_machines(start_cluster):
    servers, desktops = start_pool(start_cluster, 0)
    program_id = desktops.submit_program(*FIBONACCI)
    recover_without_servers(servers, desktops)
    start_cluster(1, join=desktops)
    result = desktops.run_neap("result", program_id)
    assert result.stdout == b"55\n"
