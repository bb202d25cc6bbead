"""Audits, quarantine and --verify, with one site whose worker program falsifies every result."""

import shutil

import pytest

from commands import BUILD_DIRECTORY, NEAP, get_module_path, run_command

LONG_RING = (get_module_path("hashed_ring"), "--", 24, 40000, 8, 600)
SHORT_RING = (get_module_path("hashed_ring"), "--", 4, 64, 8, 2)


@pytest.fixture
def faulty_site(start_cluster, cluster, tmp_path):
    """Adds the site to `cluster`. A site starts the neap-worker that is next to its own program."""
    shutil.copy(BUILD_DIRECTORY / "test_bin" / "miscomputing_worker", tmp_path / "neap-worker")
    return start_cluster(1, join=cluster, program=shutil.copy(NEAP, tmp_path))


def read_wrong_result_counts(cluster):
    sites = cluster.get_status()["sites"]
    return {site["address"]: site["wrong_result_count"] for site in sites if site["wrong_result_count"]}


def test_faulty_site_is_quarantined_until_it_is_readmitted(cluster, faulty_site, tmp_path):
    [address] = faulty_site.addresses
    expected_output = run_command(NEAP, "run", "--local", "--workers", 2, *LONG_RING).stdout
    assert cluster.run_neap("run", *LONG_RING).stdout == expected_output
    assert read_wrong_result_counts(cluster) == {address: 3}

    faulty_site.terminate_sites(0)
    (tmp_path / "neap-worker").unlink()
    shutil.copy(NEAP.with_name("neap-worker"), tmp_path)
    faulty_site.restart_stopped_sites()
    assert f"{address} is quarantined after 3 wrong results" in cluster.run_neap("status").stdout.decode()
    assert cluster.run_neap("run", *LONG_RING).stdout == expected_output
    assert cluster.get_counters("committed_frame_count")[address] == 0

    assert "no site advertises" in cluster.run_neap("readmit", "unknown", expected_exit_code=3).stderr
    cluster.run_neap("readmit", address)
    assert cluster.run_neap("run", *LONG_RING).stdout == expected_output
    assert cluster.get_counters("committed_frame_count")[address] > 0
    assert not read_wrong_result_counts(cluster)


@pytest.mark.parametrize("source", ["address", "heap", "deep_stack"])
def test_impure_module_fails_and_blames_no_site(cluster, source):
    for _ in range(4):
        result = cluster.run_neap("run", get_module_path("impure_leaves"), "--", source, 30000, expected_exit_code=1)
        assert "run_leaf is impure" in result.stderr
        assert not read_wrong_result_counts(cluster)


def test_dispute_about_many_ranges_of_a_large_item_stops_no_site(cluster):
    result = cluster.run_neap("run", get_module_path("impure_ranges"), expected_exit_code=1)
    assert "sum_ranges is impure" in result.stderr
    item_bytes, range_count = 16 << 20, 32
    assert sum(cluster.get_counters("audit_sent_bytes").values()) < range_count * item_bytes


def test_verify_corrects_programs_that_are_too_short_for_audits(cluster, faulty_site):
    expected_output = run_command(NEAP, "run", "--local", *SHORT_RING).stdout
    for _ in range(60):
        assert cluster.run_neap("run", "--verify", *SHORT_RING).stdout == expected_output
    programs = cluster.run_json("programs")["programs"]
    assert all(program["is_verified"] and program["verification_run_count"] >= 2 for program in programs)
    assert max(program["attempt_number"] for program in programs) > 1


@pytest.mark.parametrize("option", ["--local", "--durable"])
def test_verify_excludes_option(option):
    assert "excludes" in run_command(NEAP, "run", "--verify", option, *SHORT_RING, expected_exit_code=2).stderr


def test_output_of_a_quarantined_site_is_not_served(start_cluster, cluster, tmp_path):
    worker_path = shutil.copy(NEAP.with_name("neap-worker"), tmp_path)
    site = start_cluster(1, join=cluster, program=shutil.copy(NEAP, tmp_path))
    program_id = cluster.submit_program(*LONG_RING)
    cluster.run_neap("result", program_id)
    assert cluster.get_counters("committed_frame_count")[site.addresses[0]] > 0
    site.terminate_sites(0)
    shutil.copy(BUILD_DIRECTORY / "test_bin" / "miscomputing_worker", worker_path)
    site.restart_stopped_sites()
    cluster.run_neap("run", *LONG_RING)
    assert "is quarantined" in cluster.run_neap("status").stdout.decode()
    result = cluster.run_neap("result", program_id, expected_exit_code=1)
    assert f"{site.addresses[0]}, which is quarantined" in result.stderr
    assert not result.stdout


def test_durable_program_restarts_after_a_wrong_result(cluster, faulty_site):
    ring = (get_module_path("hashed_ring"), "--", 24, 4000, 8, 40)
    expected_output = run_command(NEAP, "run", "--local", "--workers", 2, *ring).stdout
    for _ in range(20):
        assert cluster.run_neap("run", "--durable", *ring).stdout == expected_output
        if read_wrong_result_counts(cluster):
            break
    assert max(program["attempt_number"] for program in cluster.run_json("programs")["programs"]) > 1
