"""`--memory` and a single shard that is larger than the cap."""

from known_bugs import mark_known_bug, verify_promise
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


@mark_known_bug("catch-up-exceeds-memory-cap")
def test_small_items_stay_below_the_cap(start_cluster):
    cluster = start_cluster(2, *CAP_OPTIONS)
    start_holding_program(cluster, CAP_BYTES // 2000, 2000)
    peak_bytes = max(map(read_peak_bytes, cluster.pids))
    verify_promise(peak_bytes < CAP_BYTES, f"a site used {peak_bytes} bytes, with a cap of {CAP_BYTES}")
