"""A new data directory survives a power cut, and a site refuses one that is not its own."""

import re

import pytest

from commands import NEAP, run_command
from ports import HOST


@pytest.mark.parametrize("has_same_address", [False, True])
def test_second_site_on_a_data_directory_exits_2(start_cluster, has_same_address):
    cluster = start_cluster(1)
    [store_path] = cluster.directory.glob("*/store.mdb")
    address = cluster.addresses[0] if has_same_address else f"{HOST}:0"
    result = cluster.run_command(*cluster.make_site_command(address, store_path.parent), expected_exit_code=2)
    assert "in use by another process" in result.stderr and "--data-dir" in result.stderr


def test_each_new_directory_is_synced_in_its_parent(tmp_path):
    root, trace_path = tmp_path.resolve(), tmp_path / "trace"
    options = ("--data-dir", root / "a/b/data", "--key-file", root / "c/d/key")
    run_command("strace", "-f", "-y", "-o", trace_path, "-e", "trace=/mkdir,fsync", NEAP, "init", *options)
    trace = trace_path.read_text()
    for directory in (root / name for name in ("a", "a/b", "a/b/data", "c", "c/d")):
        later_calls = trace.split(f'"{directory}"', 1)[1]
        assert re.search(rf"fsync\(\d+<{re.escape(str(directory.parent))}>", later_calls), directory
