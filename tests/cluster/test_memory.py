"""`--memory`: sites that hold several times their cap."""

import random
import re
import resource
from pathlib import Path

import pytest

from commands import NEAP, finish_command, get_module_path, run_command, wait_until

MIB = 2**20
CAP_BYTES = 128 * MIB
CAP_OPTIONS = ("--memory", "128MiB")
MODULE = get_module_path("memory_load")


def read_peak_bytes(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def compute_expected_output(item_count, item_bytes):
    word_count = item_bytes // 8
    return f"{item_count * word_count * (item_count + word_count - 2) // 2}\n".encode()


def start_holding_program(cluster, item_count, item_bytes):
    """Returns the `neap run` process once its program has filled all items."""
    run = cluster.start_command(NEAP, "run", MODULE, "--", "hold", item_count, item_bytes)

    def is_filled():
        assert run.poll() is None, run.stderr.read()
        return any(program["completed_units"] == item_count for program in cluster.run_json("programs")["programs"])

    wait_until(is_filled, "all items are filled")
    return run


@pytest.mark.parametrize("item_bytes", [64 * 1024, MIB])
def test_drain_in_waves_concentrates_six_times_the_cap_on_each_site(start_cluster, item_bytes):
    cluster = start_cluster(6, *CAP_OPTIONS)
    item_count = 6 * CAP_BYTES // item_bytes
    run = start_holding_program(cluster, item_count, item_bytes)
    for wave in [(5, 4), (3,), (2,)]:
        cluster.terminate_sites(*wave)
    spilled_bytes = cluster.get_counters("spilled_bytes")
    assert all(spilled_bytes[address] > 5 * CAP_BYTES for address in cluster.addresses[:2])

    cluster.put_item("resume", b"1")
    assert finish_command(run).stdout == compute_expected_output(item_count, item_bytes)
    assert max(read_peak_bytes(pid) for pid in cluster.pids[:2]) < CAP_BYTES
    assert max(cluster.get_counters("evicted_bytes").values()) > 4 * CAP_BYTES
    wait_until(lambda: sum(cluster.get_counters("spilled_bytes").values()) < 8 * MIB, "the spilled items are freed")


def test_named_items_beyond_the_cap_survive_a_restart(start_cluster):
    cluster = start_cluster(3, *CAP_OPTIONS)
    seeds = range(144)
    for seed in seeds:
        cluster.put_item(f"item-{seed}", random.Random(seed).randbytes(4 * MIB))
    assert max(map(read_peak_bytes, cluster.pids)) < CAP_BYTES
    for index in range(3):
        cluster.kill_site(index)
    cluster.restart_stopped_sites()
    for seed in seeds:
        is_intact = cluster.get_item(f"item-{seed}") == random.Random(seed).randbytes(4 * MIB)
        assert is_intact, f"item-{seed} changed"
    assert max(map(read_peak_bytes, cluster.pids)) < CAP_BYTES


def test_site_that_cannot_spill_exits_with_an_error(start_cluster):
    cluster = start_cluster(1, *CAP_OPTIONS)
    # The second site backs up the first. It has no workers, since the limit would also apply to their shared memory.
    broken = start_cluster(1, *CAP_OPTIONS, "--workers", "0", join=cluster)
    wait_until(lambda: cluster.get_counters("primary_count").get(broken.addresses[0]), "the second site has shards")
    start_cluster(1, *CAP_OPTIONS, "--workers", "0", join=cluster)
    cluster.wait_until_replicated()
    resource.prlimit(broken.pids[0], resource.RLIMIT_FSIZE, (32 * MIB, 32 * MIB))
    run = start_holding_program(cluster, 512, MIB)
    assert broken.wait_for_exit(0) > 0
    assert any("cannot spill" in log.read_text() for log in broken.directory.glob("*.log"))
    cluster.put_item("resume", b"1")
    assert finish_command(run).stdout == compute_expected_output(512, MIB)


def test_site_that_cannot_start_workers_exits_and_fails_no_program(start_cluster):
    cluster = start_cluster(3, "--workers", "0")
    broken = start_cluster(1, join=cluster)
    resource.prlimit(broken.pids[0], resource.RLIMIT_FSIZE, (32 * MIB, 32 * MIB))
    run = cluster.start_command(NEAP, "run", get_module_path("fibonacci"), "--", 10)
    assert broken.wait_for_exit(0) > 0
    assert any("cannot start" in log.read_text() for log in broken.directory.glob("*.log"))
    start_cluster(1, join=cluster)
    assert finish_command(run).stdout == b"55\n"


def test_pipeline_that_frees_its_items_never_spills(start_cluster):
    cluster = start_cluster(3, "--memory", "512MiB")
    item_count, item_bytes = 200_000, 16 * 1024
    output = cluster.run_neap("run", MODULE, "--", "singles", item_count, item_bytes).stdout
    assert output == compute_expected_output(item_count, item_bytes)
    assert max(map(read_peak_bytes, cluster.pids)) < 256 * MIB


def test_cap_comes_from_the_config_file(start_cluster, tmp_path):
    (tmp_path / "site.toml").write_text('memory = "1536M"\n')
    cluster = start_cluster(1, "--config", tmp_path / "site.toml")
    assert list(cluster.get_counters("memory_cap_bytes").values()) == [1536 * MIB]


@pytest.mark.parametrize("size", ["0", "127M", "-1G", "many", "1X", "nan", "1e30G"])
def test_invalid_cap_is_refused(size):
    assert "--memory" in run_command(NEAP, "site", f"--memory={size}", expected_exit_code=2).stderr
