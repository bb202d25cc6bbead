"""Several sites fail together. They return, or `neap recover` continues without them."""

import itertools
import shutil
import signal

import pytest

from commands import NEAP, finish_command, get_module_path, wait_until
from continuous_load import ContinuousLoad

# Enough names to reach every catalog shard.
NAMES = [f"item-{index}" for index in range(128)]


def put_items(cluster, value):
    for name in NAMES:
        cluster.put_item(name, value)


def read_items(cluster, *options):
    """Reads all names at once. Returns the values and the error messages, both by name."""
    readers = {name: cluster.start_command(NEAP, "get", name, *options) for name in NAMES}
    results = {name: finish_command(reader, expected_exit_code=None) for name, reader in readers.items()}
    assert {result.returncode for result in results.values()} <= {0, 1}, "an item was reported as nonexistent"
    return (
        {name: result.stdout for name, result in results.items() if result.returncode == 0},
        {name: result.stderr for name, result in results.items() if result.returncode != 0},
    )


def verify_items(cluster, value):
    assert read_items(cluster) == (dict.fromkeys(NAMES, value), {})


def recover_cluster(cluster):
    """Returns the plan, after checking that only its own code executes it."""
    plan = cluster.run_json("recover")
    assert plan["needs_confirmation"]
    assert "nothing was changed" in cluster.run_neap("recover", "--confirm", "0", expected_exit_code=1).stderr
    arguments = ["recover", "--confirm", plan["confirmation_code"]]
    if plan["unverified_shard_count"] > 0:
        assert "nothing was changed" in cluster.run_neap(*arguments, expected_exit_code=1).stderr
        arguments.append("--accept-stale-data")
    text = cluster.run_neap(*arguments).stdout.decode()
    assert ("POSSIBLY STALE" in text) == (plan["unverified_shard_count"] > 0)
    assert plan["unverified_shard_count"] == 0 or "lose nothing" not in text
    assert all(address in text for address in plan["excluded_addresses"])
    assert ("LOST" in text) == (plan["lost_catalog_shard_count"] + plan["lost_work_shard_count"] > 0)
    return plan


def start_site(cluster, index):
    """Starts one stopped site in the foreground, as its machine would."""
    options = ["--listen", cluster.addresses[index], "--data-dir", cluster.directory / f"site-{index}", "--workers", 1]
    options += ["--key-file", cluster.key_file, "--join", ",".join(cluster.addresses)]
    return cluster.start_command(NEAP, "site", *options)


def stop_sites(cluster, indices, signal_number):
    """The sites are paused first, so that none reacts to the end of another."""
    for number in (signal.SIGSTOP, signal_number, signal.SIGCONT):
        for index in indices:
            cluster.signal_site(index, number)
    for index in indices:
        assert cluster.wait_for_exit(index) == (0 if signal_number == signal.SIGTERM else -signal_number)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["sigterm", "sigkill"])
def test_sites_return_one_at_a_time_in_another_order(start_cluster, signal_number):
    cluster = start_cluster(6)
    put_items(cluster, b"saved")
    finished_id = cluster.run_json("run", get_module_path("fibonacci"), "--", 15)["id"]
    loads = [ContinuousLoad(cluster), ContinuousLoad(cluster, "--durable")]
    stop_sites(cluster, range(6), signal_number)
    for index in [4, 1, 5, 3, 0, 2]:
        start_site(cluster, index)
        result = cluster.run_neap("get", NAMES[index], "--timeout", 1, expected_exit_code=None)
        assert (result.returncode, result.stdout) in [(0, b"saved"), (1, b"")]
    verify_items(cluster, b"saved")
    assert cluster.run_neap("result", finished_id).stdout == b"610\n"
    loads[1].wait_for_progress()
    loads[0].finish_and_verify(may_restart=signal_number == signal.SIGKILL)
    loads[1].verify_output()
    restart_count = sum(program["attempt_number"] > 1 for program in cluster.run_json("programs")["programs"])
    assert restart_count == (1 if signal_number == signal.SIGKILL else 0)


def kill_both_replicas(cluster):
    """Kills the two sites of a catalog shard, found by pausing pairs. Returns their indices and sorted addresses."""
    put_items(cluster, b"old")
    put_items(cluster, b"new")
    for pair in itertools.cycle(itertools.combinations(range(len(cluster.addresses)), 2)):
        addresses = sorted(cluster.addresses[index] for index in pair)
        wait_until(lambda: cluster.get_active_addresses() == set(cluster.addresses), "all sites are active")
        cluster.wait_until_replicated()
        for index in pair:
            cluster.signal_site(index, signal.SIGSTOP)
        wait_until(lambda: cluster.get_active_addresses().isdisjoint(addresses), "both sites are suspect")
        if cluster.get_status()["unavailable_shard_count"] > 0 and read_items(cluster, "--timeout", 8)[1]:
            stop_sites(cluster, pair, signal.SIGKILL)
            return pair, addresses
        for index in pair:
            cluster.signal_site(index, signal.SIGCONT)


def test_data_waits_for_the_disks_of_both_replicas(start_cluster):
    cluster = start_cluster(5)
    load = ContinuousLoad(cluster)
    _, addresses = kill_both_replicas(cluster)
    assert sorted(cluster.get_status()["awaited_addresses"]) == addresses
    values, errors = read_items(cluster, "--timeout", 5)
    assert set(values.values()) <= {b"new"}
    assert any(all(address in error for address in addresses) for error in errors.values()), errors
    cluster.restart_stopped_sites()
    verify_items(cluster, b"new")
    load.finish_and_verify(may_restart=True)


def find_stalled_programs(cluster, program_ids):
    """Returns the programs that wait for a shard whose replicas are both down."""
    readers = {program_id: cluster.start_command(NEAP, "explain", program_id) for program_id in program_ids}
    return [program_id for program_id, reader in readers.items() if b"the return of" in finish_command(reader).stdout]


def test_a_program_restarts_while_both_its_replicas_stay_dead(start_cluster):
    cluster = start_cluster(7)
    # These take over the catalog shards, which thus stay available.
    start_cluster(3, "--always-on", join=cluster)
    program_ids = [cluster.submit_program(get_module_path("scripted_actions"), "--", "await", "go") for _ in range(40)]
    for pair in itertools.combinations(range(7), 2):
        for program_id in program_ids:
            wait_until(lambda: b"'go' to exist" in cluster.run_neap("explain", program_id).stdout, "the program waits")
        rollback_counts = {entry["id"]: entry["rollback_count"] for entry in cluster.run_json("programs")["programs"]}
        addresses = [cluster.addresses[index] for index in pair]
        stop_sites(cluster, pair, signal.SIGKILL)
        wait_until(lambda: cluster.get_active_addresses().isdisjoint(addresses), "both sites are suspect")
        if cluster.get_status()["awaited_addresses"] and (stalled_ids := find_stalled_programs(cluster, program_ids)):
            break
        cluster.restart_stopped_sites()
    else:
        pytest.fail("no pair of sites held both replicas of a program's shard")
    # The put must revoke the shard's copy of the item, so it needs the shard's loss.
    cluster.run_neap("put", "go", "-", "--timeout", 120, stdin=b"done")
    for program_id in stalled_ids:
        result = cluster.run_json("result", program_id)
        # A restart from the entry frame counts as a rollback too.
        assert result["rollback_count"] > rollback_counts[program_id]
        assert result["output"] == [{"key": "", "value": "done"}]


def test_recovery_reports_the_names_of_a_lost_shard(start_cluster):
    cluster = start_cluster(5)
    program_id = cluster.submit_program("--durable", get_module_path("scripted_actions"), "--", "await", "absent")
    pair, addresses = kill_both_replicas(cluster)
    plan = recover_cluster(cluster)
    assert plan["excluded_addresses"] == addresses
    assert plan["lost_catalog_shard_count"] > 0 and not plan["replaces_voters"]
    values, errors = read_items(cluster)
    assert set(values.values()) == {b"new"}
    assert errors and all("was lost in a recovery" in error for error in errors.values())
    assert "a recovery" in cluster.run_neap("wait", program_id, expected_exit_code=1).stderr

    put_items(cluster, b"newest")
    for site in [start_site(cluster, index) for index in pair]:
        assert "has excluded this site" in finish_command(site, expected_exit_code=1).stderr
    verify_items(cluster, b"newest")
    assert cluster.run_neap("run", "--durable", get_module_path("fibonacci"), "--", 15).stdout == b"610\n"


def test_recovery_replaces_the_voters_and_continues_from_one_disk(start_cluster):
    cluster = start_cluster(3)
    put_items(cluster, b"saved")
    assert b"Nothing to recover" in cluster.run_neap("recover").stdout
    load = ContinuousLoad(cluster, "--durable")
    stop_sites(cluster, range(3), signal.SIGKILL)
    start_site(cluster, 1)
    start_site(cluster, 2)
    plan = recover_cluster(cluster)
    assert plan["excluded_addresses"] == cluster.addresses[:1]
    assert plan["replaces_voters"] and plan["single_copy_shard_count"] > 0
    assert plan["unverified_shard_count"] == plan["single_copy_shard_count"]
    verify_items(cluster, b"saved")
    load.finish_and_verify()

    assert "has excluded this site" in finish_command(start_site(cluster, 0), expected_exit_code=1).stderr
    shutil.rmtree(cluster.directory / "site-0")
    start_site(cluster, 0)
    wait_until(lambda: cluster.get_active_addresses() == set(cluster.addresses), "the machine joins as a new site")


def test_explain_names_the_awaited_item_also_after_a_restart(cluster):
    program_id = cluster.submit_program("--durable", get_module_path("scripted_actions"), "--", "await", "gauge")
    for _ in range(2):
        wait_until(lambda: b"gauge" in cluster.run_neap("explain", program_id).stdout, "explain names the item")
        stop_sites(cluster, range(4), signal.SIGKILL)
        cluster.restart_stopped_sites()
