"""Bit flips in the memory and the spill files of real sites, and stray writes of a module."""

import re

from bit_flips import damage_pages
from commands import NEAP, get_module_path, run_command, wait_until

MODULE = get_module_path("patterned_item")
PATTERN = b"intact; "
EXPECTED_OUTPUT = b"0 bytes differ\n"


def sum_counter(cluster, name):
    return sum(cluster.get_counters(name).values())


def test_damaged_tile_memory_is_repaired_counted_and_logged(start_cluster):
    cluster = start_cluster(3)
    program_id = cluster.submit_program(MODULE, "--", "hold")
    wait_until(lambda: sum_counter(cluster, "committed_frame_count") == 2, "the item is written")
    assert sum(damage_pages(pid, "neap-body-arena", {PATTERN}) for pid in cluster.pids) > 0

    cluster.put_item("resume", b"1")
    assert cluster.run_neap("result", program_id).stdout == EXPECTED_OUTPUT
    assert sum_counter(cluster, "shard_revert_count") > 0
    assert any("checksum mismatch" in path.read_text() for path in cluster.directory.glob("*.log"))


def test_damaged_spill_files_are_neither_served_nor_replicated(start_cluster):
    cluster = start_cluster(4, "--memory", "128MiB")
    values = {f"item-{index}": PATTERN * (2**19 + index) for index in range(32)}
    for name, value in values.items():
        cluster.put_item(name, value)
    cluster.wait_until_replicated()
    assert sum(damage_pages(pid, "spill-", {PATTERN}) for pid in cluster.pids[1:]) > 0

    cluster.kill_site(0)
    cluster.wait_until_replicated()
    assert all(cluster.get_item(name) == value for name, value in values.items())
    wait_until(lambda: sum_counter(cluster, "repaired_record_count") > 0, "a record is repaired")

    for index in range(1, 4):
        cluster.kill_site(index)
    cluster.restart_stopped_sites()
    assert all(cluster.get_item(name) == value for name, value in values.items())


def test_stale_pointer_write_fails_a_local_run_and_names_the_item():
    result = run_command(NEAP, "run", MODULE, "--local", "--workers", 1, "--", "stale", expected_exit_code=1)
    assert re.search(r"checksum mismatch in item [0-9a-f]+, which has no other copy", result.stderr)


def test_stale_pointer_write_leaves_the_item_unchanged_on_a_cluster(start_cluster):
    cluster = start_cluster(2, "--workers", 0)
    start_cluster(1, "--workers", 1, join=cluster)
    assert cluster.run_neap("run", MODULE, "--", "stale").stdout == EXPECTED_OUTPUT
    assert sum_counter(cluster, "shard_revert_count") > 0
