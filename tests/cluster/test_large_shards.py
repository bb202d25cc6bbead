"""`--memory` and a single shard that is larger than the cap."""

import pytest

from test_memory import CAP_BYTES, CAP_OPTIONS, MIB, MODULE, read_peak_bytes, start_holding_program


def test_catch_up_of_a_durable_shard_stays_below_the_cap(start_cluster):
    cluster = start_cluster(2)
    chunk_count = 2 * CAP_BYTES // MIB
    program_id = cluster.submit_program(MODULE, "--", "emit", chunk_count, MIB)
    cluster.run_neap("wait", program_id)
    successors = start_cluster(3, *CAP_OPTIONS, join=cluster)
    cluster.terminate_sites(0, 1)
    assert max(map(read_peak_bytes, successors.pids)) < CAP_BYTES
    assert successors.run_neap("result", program_id).stdout.count(b"x") == chunk_count * MIB


@pytest.mark.xfail(strict=True, reason="frames, item entries and values under 2 KiB are not spilled")
def test_small_items_stay_below_the_cap(start_cluster):
    cluster = start_cluster(2, *CAP_OPTIONS)
    start_holding_program(cluster, CAP_BYTES // 2000, 2000)
    assert max(map(read_peak_bytes, cluster.pids)) < CAP_BYTES
