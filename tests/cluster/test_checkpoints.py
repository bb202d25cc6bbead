"""Programs resume from their checkpoints after several real sites are killed at once, with default settings."""

import shutil
import signal

import pytest

from commands import get_module_path, wait_until
from test_recovery import recover_cluster, start_site, stop_sites

# Two chains of 1,200 steps on items of 1 MB, with one input.
ARGUMENTS = [2, 1200, 125_000, 1, 0]
# At five cycles an iteration, a chain takes over 12 s even at 6 GHz. The first checkpoint is due after 10 s.
DELAY_COUNT = 13_000_000


def list_checkpoint_files(cluster, indices):
    return [path for index in indices for path in (cluster.directory / f"site-{index}").glob("checkpoints/*")]


@pytest.mark.parametrize("outage", ["all_return", "two_never_return", "quorum_is_lost"])
def test_program_resumes_from_its_checkpoint(start_cluster, tmp_path, outage):
    cluster = start_cluster(5)
    (tmp_path / "input").write_bytes(bytes(range(256)) * 1000)
    options = ["--input", f"0={tmp_path / 'input'}", get_module_path("long_chains"), "--", *ARGUMENTS]
    program_id = cluster.submit_program(*options, DELAY_COUNT)
    wait_until(lambda: cluster.get_program(program_id)["checkpoint_task_count"] > 0, "the first checkpoint")
    checkpoint_task_count = cluster.get_program(program_id)["checkpoint_task_count"]
    remaining_indices = range(5) if outage == "all_return" else range(3)
    assert list_checkpoint_files(cluster, remaining_indices)

    if outage == "two_never_return":
        stop_sites(cluster, [3, 4], signal.SIGKILL)
    else:
        stop_sites(cluster, range(5), signal.SIGKILL)
        if outage == "all_return":
            shutil.rmtree(cluster.directory / "site-0" / "checkpoints", ignore_errors=True)
            for path in list_checkpoint_files(cluster, [1]):
                contents = bytearray(path.read_bytes())
                size = int.from_bytes(contents[:8], "little")
                if size < len(contents):  # The file may be partial, and its end is padding.
                    contents[size] ^= 1
                path.write_bytes(contents)
        for index in remaining_indices:
            start_site(cluster, index)
        if outage == "quorum_is_lost":
            assert recover_cluster(cluster)["replaces_voters"]
        wait_until(lambda: cluster.get_program(program_id)["rollback_count"] > 0, "the rollback")
        assert cluster.get_program(program_id)["task_count"] >= checkpoint_task_count
        assert b"ROLLBACKS" in cluster.run_neap("status").stdout
        assert b"rolls back to its checkpoint" in cluster.run_neap("history").stdout

    expected_output = cluster.run_neap("run", "--local", *options).stdout
    assert cluster.run_json("wait", program_id)["task_count"] == 2 * 1200 + 3
    assert cluster.run_neap("result", program_id).stdout == expected_output
    cluster.run_neap("remove", program_id)
    wait_until(lambda: not list_checkpoint_files(cluster, remaining_indices), "the removal of the checkpoint")
