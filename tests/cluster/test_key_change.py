"""The procedure of docs/operations.md for changing the cluster key."""

import secrets
import shutil

import pytest

from continuous_load import ContinuousLoad


@pytest.mark.parametrize("stop_order", [[(0, 1, 2, 3)], [(0,), (1,), (2,), (3,)]], ids=["together", "in_turn"])
def test_key_change_keeps_items_and_programs(cluster, tmp_path, stop_order):
    cluster.put_item("terrain", b"heights")
    load = ContinuousLoad(cluster)
    for indices in stop_order:
        cluster.terminate_sites(*indices)
    old_key_file = shutil.copy(cluster.key_file, tmp_path / "old-key")
    cluster.key_file.write_text(secrets.token_hex(32) + "\n")
    cluster.restart_stopped_sites()
    assert cluster.get_item("terrain") == b"heights"
    assert "key" in cluster.run_neap("status", "--key-file", old_key_file, expected_exit_code=1).stderr
    load.finish_and_verify()
