"""Sites join, leave, pause and crash under load, and nothing that was saved is lost."""

import signal

import pytest

from commands import get_module_path, wait_until
from continuous_load import ContinuousLoad

ITEMS = {f"item-{index}": bytes([index]) * (1 + 5000 * index) for index in range(40)}

for_both_storage_classes = pytest.mark.parametrize("options", [[], ["--durable"]], ids=["recomputable", "durable"])


def put_items(cluster):
    for name, value in ITEMS.items():
        cluster.put_item(name, value)


def verify_items(cluster):
    assert [name for name, value in ITEMS.items() if cluster.get_item(name) != value] == []


def test_joining_sites_take_frames_and_items(start_cluster):
    cluster = start_cluster(3)
    load = ContinuousLoad(cluster)
    cluster.start_sites(6)
    for index in range(6):
        cluster.wait_until_site_commits(index)
    wait_until(lambda: cluster.get_counters("migrated_item_count")[cluster.addresses[5]], "an item migrates to site 5")
    load.finish_and_verify()


@for_both_storage_classes
def test_sites_leave_under_load(start_cluster, options):
    cluster = start_cluster(6)
    put_items(cluster)
    load = ContinuousLoad(cluster, *options)
    cluster.run_neap("leave", cluster.addresses[0], "--connect", cluster.addresses[5])
    assert cluster.wait_for_exit(0) == 0
    load.wait_for_progress()
    cluster.terminate_sites(1, 2)
    cluster.wait_until_replicated()
    assert cluster.get_active_addresses() == set(cluster.addresses[3:])
    load.finish_and_verify()
    verify_items(cluster)


@for_both_storage_classes
def test_sites_are_killed_one_after_another_under_load(start_cluster, options):
    cluster = start_cluster(5)
    put_items(cluster)
    load = ContinuousLoad(cluster, *options)
    for index in range(3):
        cluster.wait_until_site_commits(index)
        cluster.wait_until_replicated()
        cluster.kill_site(index)
    load.finish_and_verify()
    verify_items(cluster)


@for_both_storage_classes
def test_every_site_is_killed_and_restarted_under_load(cluster, options):
    put_items(cluster)
    load = ContinuousLoad(cluster, *options)
    for index in range(4):
        cluster.kill_site(index)
        cluster.restart_stopped_sites()
        cluster.wait_until_site_commits(index)
    load.finish_and_verify()
    verify_items(cluster)


def test_paused_site_serves_no_stale_value(cluster):
    for name in ITEMS:
        cluster.put_item(name, b"old")
    load = ContinuousLoad(cluster)
    cluster.signal_site(1, signal.SIGSTOP)
    for name, value in ITEMS.items():
        cluster.run_neap("put", name, "-", "--connect", cluster.addresses[0], stdin=value)
    load.wait_for_progress()
    cluster.signal_site(1, signal.SIGCONT)
    for name, value in ITEMS.items():
        assert cluster.run_neap("get", name, "--connect", cluster.addresses[1]).stdout == value
    load.finish_and_verify()


@for_both_storage_classes
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["sigterm", "sigkill"])
def test_all_sites_stop_at_once_and_restart(start_cluster, options, signal_number):
    cluster = start_cluster(6)
    put_items(cluster)
    finished_id = cluster.run_json("run", get_module_path("fibonacci"), "--", 15)["id"]
    load = ContinuousLoad(cluster, *options)
    for index in range(6):
        cluster.signal_site(index, signal_number)
    expected_exit_code = 0 if signal_number == signal.SIGTERM else -signal.SIGKILL
    assert [cluster.wait_for_exit(index) for index in range(6)] == [expected_exit_code] * 6
    cluster.restart_stopped_sites()
    verify_items(cluster)
    assert cluster.run_neap("result", finished_id).stdout == b"610\n"
    load.finish_and_verify(may_restart=signal_number == signal.SIGKILL and "--durable" not in options)


def test_data_moves_to_a_disjoint_set_of_sites(start_cluster):
    first = start_cluster(3)
    put_items(first)
    second = start_cluster(3, join=first)
    first.terminate_sites(0, 1, 2)
    verify_items(second)
    assert second.run_neap("run", get_module_path("fibonacci"), "--", 15).stdout == b"610\n"


def test_crash_on_shaped_links(start_cluster):
    cluster = start_cluster(4, "--link-mbit", 100, "--link-rtt-ms", 10)
    load = ContinuousLoad(cluster)
    cluster.kill_site(0)
    load.finish_and_verify()
