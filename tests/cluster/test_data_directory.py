"""A site refuses a data directory that is not its own."""

import pytest

from ports import HOST


@pytest.mark.parametrize("has_same_address", [False, True])
def test_second_site_on_a_data_directory_exits_2(start_cluster, has_same_address):
    cluster = start_cluster(1)
    [store_path] = cluster.directory.glob("*/store.mdb")
    address = cluster.addresses[0] if has_same_address else f"{HOST}:0"
    result = cluster.run_command(*cluster.make_site_command(address, store_path.parent), expected_exit_code=2)
    assert "in use by another process" in result.stderr and "--data-dir" in result.stderr
