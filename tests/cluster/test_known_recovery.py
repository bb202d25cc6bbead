"""Open bugs of recovery, restore, placement and membership."""

import shutil
import signal
import time

from commands import get_module_path, wait_until
from known_bugs import mark_known_bug, poll_condition, verify_promise
from ports import reserve_address
from test_history import list_events
from test_recovery import recover_cluster, start_site, stop_sites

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


@mark_known_bug("known-n7-excluded-quorum")
def test_excluded_voters_serve_no_overwritten_value(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.put_item("item", b"old")
    cluster.wait_until_replicated()
    cluster.kill_site(2)
    wait_until(lambda: len(cluster.get_active_addresses()) == 2, "site 2 is suspect")
    cluster.put_item("item", b"old")
    for index in (0, 1):
        cluster.signal_site(index, signal.SIGSTOP)
    survivor = cluster.addresses[2]
    sites = [start_site(cluster, 2)]
    plan = cluster.run_json("recover", "--connect", survivor)
    cluster.run_neap("recover", "--connect", survivor, "--confirm", plan["confirmation_code"], "--accept-stale-data")
    command = cluster.make_site_command(reserve_address(), tmp_path / "new")
    command[command.index("--join") + 1] = survivor
    sites.append(cluster.start_command(*command))
    cluster.run_neap("put", "--connect", survivor, "item", "-", stdin=b"new")
    for site in sites:
        site.send_signal(signal.SIGSTOP)
    for index in (0, 1):
        cluster.signal_site(index, signal.SIGCONT)
    result = cluster.run_neap("get", "item", "--timeout", 120, expected_exit_code=None)
    verify_promise(result.stdout != b"old", "the excluded sites returned the overwritten value")


@mark_known_bug("unrestored-site-overrides-restored-cluster")
def test_site_with_a_newer_disk_does_not_stop_a_restored_cluster(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.wait_until_replicated()
    stop_sites(cluster, range(3), signal.SIGTERM)
    shutil.copytree(cluster.directory, tmp_path / "backup")
    cluster.restart_stopped_sites()
    desktop = start_cluster(1, join=cluster)
    # Each cycle raises the desktop's view number, which must exceed that of the restored cluster.
    for _ in range(6):
        desktop.terminate_sites(0)
        desktop.restart_stopped_sites()
        cluster.wait_until_replicated()
    desktop.kill_site(0)
    stop_sites(cluster, range(3), signal.SIGKILL)
    sites = [
        cluster.start_command(*cluster.make_site_command(address, tmp_path / "backup" / f"site-{index}"))
        for index, address in enumerate(cluster.addresses)
    ]
    cluster.put_item("item", b"restored")
    site = start_site(desktop, 0)
    poll_condition(lambda: any(process.poll() is not None for process in [site, *sites]), 60)
    errors = [process.stderr.read().splitlines()[-1] for process in sites if process.poll() is not None]
    verify_promise(not errors, f"restored sites exited: {errors}")
    assert cluster.get_item("item") == b"restored"


@mark_known_bug("new-site-captured-by-other-cluster")
def test_new_site_joins_only_the_cluster_of_its_seed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    departed = start_cluster(1, join=cluster)
    start_cluster(1, join=departed)
    departed.terminate_sites(0)
    [address] = departed.addresses
    command = cluster.make_site_command(address, tmp_path / "new")
    command[command.index("--join") + 1] = reserve_address()
    wait_until(lambda: address not in cluster.get_active_addresses(), "the site has left")
    cluster.start_command(*command)
    has_joined = poll_condition(lambda: address in cluster.get_active_addresses(), 60)
    verify_promise(not has_joined, "the site joined a cluster that its --join does not name")
