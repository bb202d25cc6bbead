"""Backups, copies of data directories, and sites that a recovery has superseded."""

import signal

from commands import get_module_path, run_command, wait_until
from ports import reserve_address
from test_recovery import put_items, recover_cluster, start_site, stop_sites, verify_items


def list_data_directories(cluster):
    return [cluster.directory / f"site-{index}" for index in range(len(cluster.addresses))]


def back_up_sites(cluster):
    """Follows docs/operations.md, and leaves the sites stopped."""
    cluster.terminate_sites(*range(len(cluster.addresses)))
    for directory in list_data_directories(cluster):
        run_command("tar", "--sparse", "-C", directory, "-cf", directory.with_suffix(".tar"), ".")


def restore_sites(cluster, indices):
    """Follows docs/operations.md: the other data directories become empty."""
    for index, directory in enumerate(list_data_directories(cluster)):
        run_command("find", directory, "-mindepth", 1, "-delete")
        if index in indices:
            run_command("tar", "-C", directory, "-xf", directory.with_suffix(".tar"))


def wait_for_error(cluster, address, text):
    """Waits until a read through the site at `address` alone fails with `text`."""

    def has_error():
        return (
            text in cluster.run_neap("get", "item", "--connect", address, "--timeout", 2, expected_exit_code=1).stderr
        )

    wait_until(has_error, f"{address} reports {text!r}")


def test_restore_brings_back_items_results_and_unfinished_programs(start_cluster):
    cluster = start_cluster(3)
    put_items(cluster, b"backup")
    finished_id = cluster.run_json("run", get_module_path("fibonacci"), "--", 15)["id"]
    waiting_id = cluster.submit_program(get_module_path("named_item_programs"), "--", "await", "go")
    back_up_sites(cluster)
    cluster.restart_stopped_sites()
    desktop = start_cluster(1, join=cluster)
    put_items(cluster, b"abandoned")
    cluster.put_item("go", b"abandoned")
    assert cluster.run_neap("result", waiting_id).stdout == b"abandoned"

    desktop.terminate_sites(0)
    cluster.terminate_sites(0, 1, 2)
    restore_sites(desktop, [])
    restore_sites(cluster, range(3))
    cluster.restart_stopped_sites()
    desktop.restart_stopped_sites()
    verify_items(cluster, b"backup")
    assert cluster.run_neap("result", finished_id).stdout == b"610\n"
    cluster.put_item("go", b"restored")
    assert cluster.run_neap("result", waiting_id).stdout == b"restored"


def test_site_with_a_newer_disk_does_not_stop_a_restored_cluster(start_cluster):
    cluster = start_cluster(3)
    back_up_sites(cluster)
    cluster.restart_stopped_sites()
    desktop = start_cluster(1, join=cluster)
    # Each cycle raises the desktop's view number, which must exceed that of the restored cluster.
    for _ in range(6):
        desktop.terminate_sites(0)
        desktop.restart_stopped_sites()
        cluster.wait_until_replicated()
    desktop.kill_site(0)
    stop_sites(cluster, range(3), signal.SIGKILL)
    restore_sites(cluster, range(3))
    cluster.restart_stopped_sites()
    cluster.put_item("item", b"restored")
    site = desktop.start_command(*cluster.make_site_command(desktop.addresses[0], desktop.directory / "site-0"))
    assert any(b"different histories" in line for line in site.stderr)
    assert cluster.get_item("item") == b"restored"
    assert cluster.get_active_addresses() == set(cluster.addresses)


def test_early_copy_of_the_first_site_beside_empty_disks_needs_a_recovery(start_cluster):
    cluster = start_cluster(1)
    back_up_sites(cluster)
    cluster.start_sites(3)
    cluster.put_item("item", b"saved")
    stop_sites(cluster, range(3), signal.SIGKILL)
    restore_sites(cluster, [0])
    for index in range(3):
        start_site(cluster, index)
    wait_for_error(cluster, cluster.addresses[0], "the data directory is a copy")
    assert recover_cluster(cluster)["unverified_shard_count"] >= 32
    cluster.run_neap("get", "item", expected_exit_code=3)
    cluster.put_item("item", b"new")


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
    wait_for_error(cluster, ",".join(cluster.addresses), "its data is from before a `neap recover`")


def test_first_start_follows_one_that_lost_power(cluster, tmp_path):
    """The file system has kept the size of the new store, but none of its pages."""
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "store.mdb.new").write_bytes(bytes(1 << 20))
    address = reserve_address()
    cluster.start_command(*cluster.make_site_command(address, tmp_path / "data"))
    wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined")


def test_cluster_up_says_why_a_copied_one_site_cluster_waits(start_cluster):
    cluster = start_cluster(1)
    back_up_sites(cluster)
    restore_sites(cluster, [0])
    result = cluster.run_neap("cluster", "up", "--dir", cluster.directory, "--timeout", 12, expected_exit_code=1)
    assert "the data directory is a copy" in result.stderr.splitlines()[-1]
    assert "still waiting" in result.stderr
