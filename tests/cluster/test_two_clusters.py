"""A client stays with its cluster when a site of another one takes over an address."""

import pytest

from commands import NEAP, finish_command, get_module_path, run_command, wait_until
from ports import reserve_address


def start_foreign_site(cluster, other_cluster, address, data_directory):
    site = cluster.start_command(*other_cluster.make_site_command(address, data_directory))
    wait_until(lambda: address in other_cluster.get_active_addresses(), "the site has joined the other cluster")
    return site


@pytest.mark.parametrize("shares_key", [True, False])
def test_waiting_client_outlasts_an_outage_beside_another_cluster(start_cluster, cluster, tmp_path, shares_key):
    other_cluster = start_cluster(2, *["--key-file", cluster.key_file] * shares_key)
    address = cluster.addresses[3]
    module = get_module_path("named_item_programs")
    client = cluster.start_command(NEAP, "run", "--connect", address, module, "--", "await", "go")
    wait_until(lambda: b"running" in cluster.run_neap("programs").stdout, "the program runs")
    cluster.terminate_sites(3)
    start_foreign_site(cluster, other_cluster, address, tmp_path / "foreign")
    cluster.terminate_sites(0, 1, 2)
    with pytest.raises(AssertionError, match="timed out"):
        wait_until(lambda: client.poll() is not None, "the client exits", timeout_s=4)
    for index in range(3):
        cluster.start_command(*cluster.make_site_command(cluster.addresses[index], cluster.directory / f"site-{index}"))
    run_command(
        NEAP, "put", "--connect", cluster.addresses[0], "--key-file", cluster.key_file, "go", "-", stdin=b"done"
    )
    assert finish_command(client).stdout == b"done"


def test_new_site_joins_only_the_cluster_of_its_seed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    departed = start_cluster(1, join=cluster)
    dialer = start_cluster(1, join=departed)
    departed.terminate_sites(0)
    dialer.terminate_sites(0)
    [address], seed_address = departed.addresses, reserve_address()
    command = cluster.make_site_command(address, tmp_path / "new")
    command[command.index("--join") + 1] = seed_address
    site = cluster.start_command(*command)
    assert b"started with" in site.stderr.readline()
    dialer.restart_stopped_sites()  # A restarted site dials its seeds at once.
    assert b"waiting for a member of the cluster" in site.stderr.readline()
    other_cluster = start_cluster(2, "--key-file", cluster.key_file)
    start_foreign_site(cluster, other_cluster, seed_address, tmp_path / "seed")
    wait_until(lambda: address in other_cluster.get_active_addresses(), "the site has joined the cluster of its seed")


def test_leave_does_not_stop_a_site_of_another_cluster(start_cluster, cluster, tmp_path):
    other_cluster = start_cluster(2, "--key-file", cluster.key_file)
    address = cluster.addresses[3]
    cluster.kill_site(3)
    site = start_foreign_site(cluster, other_cluster, address, tmp_path / "foreign")
    result = cluster.run_neap(
        "leave", "--connect", cluster.addresses[0], "--timeout", 10, address, expected_exit_code=1
    )
    assert "another cluster" in result.stderr
    assert site.poll() is None and address in other_cluster.get_active_addresses()
