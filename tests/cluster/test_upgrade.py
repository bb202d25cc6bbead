"""This build opens the data directories of every release."""

import fcntl
import json
import tarfile
import time

import pytest

from commands import NEAP, get_module_path, run_command
from local_cluster import LocalCluster
from released_cluster import ARCHIVE_DIRECTORY, AWAITED_NAME, HOSTS, ITEM_SIZES, UNFINISHED_PROGRAMS, make_item_value


@pytest.fixture
def released_cluster(tmp_path, version, stop_method):
    """A stopped cluster. The lock keeps concurrent tests from using its fixed addresses."""
    with open(f"/tmp/neap-test-{HOSTS[stop_method]}.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with tarfile.open(ARCHIVE_DIRECTORY / f"{version}.tar.xz") as archive:
            archive.extractall(tmp_path, (member for member in archive if member.name.startswith(stop_method)))
        cluster = LocalCluster(tmp_path / stop_method, (), host=HOSTS[stop_method])
        run_command(NEAP, "init", "--data-dir", tmp_path / "unused", "--key-file", cluster.key_file)
        yield cluster
        assert not cluster.destroy()


def check_stored_data(cluster, expected_results):
    expected_items = {name: make_item_value(byte_count) for name, byte_count in ITEM_SIZES.items()}
    expected_items |= {name: name.encode() for name in ("written by a program", AWAITED_NAME)}
    assert {item["name"] for item in cluster.run_json("list")["items"]} == set(expected_items)
    assert [name for name, value in expected_items.items() if cluster.get_item(name) != value] == []
    for expected in expected_results:
        result = cluster.run_json("result", expected["id"], expected_exit_code=None)
        assert {field: result[field] for field in expected} == expected


def check_restarts(cluster, results):
    """Every unfinished program has restarted from its submission, unless it is durable."""
    history = cluster.run_neap("history").stdout.decode()
    # See start_unfinished_programs() for the order.
    durable_results = results[-2 * len(UNFINISHED_PROGRAMS) : -len(UNFINISHED_PROGRAMS)]
    for result in results:
        assert (result["attempt_number"] == 1) == (result in durable_results), result["name"]
    restarted_count = len(results) - len(durable_results)
    upgrade_lines = [line for line in history.splitlines() if " restarted" in line and "was upgraded" in line]
    assert len(upgrade_lines) >= restarted_count
    assert "rolls back to its checkpoint" not in history


@pytest.mark.parametrize(
    "version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0-format8", "0.8.0-format9"]
)
@pytest.mark.parametrize("stop_method", HOSTS)
def test_items_results_and_unfinished_programs_survive_an_upgrade(released_cluster, version, stop_method):
    cluster = released_cluster
    expected = json.loads((cluster.directory / "expected.json").read_text())
    upgrade_unix_ms = time.time() * 1000
    cluster.restart_stopped_sites()
    cluster.put_item(AWAITED_NAME, AWAITED_NAME.encode())
    check_stored_data(cluster, expected["results"])

    for program_id, output in expected["outputs"].items():
        result = cluster.run_json("result", program_id)
        assert "".join(entry["value"] for entry in result["output"]) == output
        assert result["end_unix_ms"] > upgrade_unix_ms, result["name"]
        expected["results"].append(result)
    check_restarts(cluster, expected["results"][-len(expected["outputs"]) :])

    # The stores now mix the records of both versions, and a new site receives copies of both.
    site_count = len(cluster.addresses)
    cluster.terminate_sites(*range(site_count))
    cluster.start_sites(site_count + 1)
    cluster.terminate_sites(0)
    check_stored_data(cluster, expected["results"])
    assert cluster.run_neap("run", get_module_path("fibonacci"), "--", 20).stdout == b"6765\n"
