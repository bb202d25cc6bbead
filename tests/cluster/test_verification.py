"""Verified programs on real sites. A forecast on a cluster is verified by default."""

import json

import pytest

from commands import NEAP_FLOOD, get_module_path, run_command, wait_until
from test_audit import faulty_site  # noqa: F401
from test_flood import SEQUENTIAL, assert_same_files, format_generated_terrain, run_forecasts, write_scenario


@pytest.fixture
def scenario(tmp_path):
    path = write_scenario(tmp_path, "small", terrain=format_generated_terrain(90, 70))
    [report] = run_forecasts([path], tmp_path / "expected", *SEQUENTIAL)
    assert not report["is_verified"] and not has_verification_warning(report)
    return path


def has_verification_warning(report):
    return any("not verified" in warning for warning in report["warnings"])


def run_flood(cluster, *arguments):
    result = cluster.run_command(NEAP_FLOOD, *arguments, "--json")
    [report] = json.loads(result.stdout)["forecasts"]
    assert ("not verified" in result.stderr) == has_verification_warning(report)
    return report


@pytest.mark.parametrize("options, run_count", [((), 2), (("--verify",), 2), (("--no-verify",), 1)])
def test_forecast_runs_twice_unless_verification_is_off(cluster, scenario, tmp_path, options, run_count):
    program_id = run_flood(cluster, "run", scenario, "--detach", *options)["program_id"]
    report = run_flood(cluster, "collect", program_id, "--output-dir", tmp_path / "actual")
    assert_same_files(tmp_path / "actual", tmp_path / "expected")
    assert report["is_verified"] == (run_count == 2) and not has_verification_warning(report)
    program = cluster.get_program(program_id)
    assert (program["attempt_number"], program["is_verified"]) == (1, run_count == 2)
    assert program["verification_run_count"] == (2 if run_count == 2 else 0)
    assert program["completed_units"] == program["total_units"] > 0
    assert "restarted" not in cluster.run_neap("history").stdout.decode()


def test_forecast_on_one_working_site_finishes_with_a_warning(start_cluster, scenario, tmp_path):
    cluster = start_cluster(2, "--workers", 0)
    start_cluster(1, join=cluster)
    program_id = run_flood(cluster, "run", scenario, "--detach")["program_id"]
    for index, arguments in enumerate([("run", scenario), ("collect", program_id)]):
        report = run_flood(cluster, *arguments, "--output-dir", tmp_path / f"actual-{index}")
        assert not report["is_verified"] and has_verification_warning(report)
        assert_same_files(tmp_path / f"actual-{index}", tmp_path / "expected")

    program_id = run_flood(cluster, "run", scenario, "--detach", "--verify")["program_id"]
    assert "waits for two active sites" in cluster.run_neap("explain", program_id).stdout.decode()
    start_cluster(1, join=cluster)
    assert run_flood(cluster, "collect", program_id, "--output-dir", tmp_path / "verified")["is_verified"]


def test_miscomputing_site_fails_no_forecast(cluster, faulty_site, scenario, tmp_path):  # noqa: F811
    for index in range(3):
        assert run_flood(cluster, "run", scenario, "--output-dir", tmp_path / f"actual-{index}")["is_verified"]
        assert_same_files(tmp_path / f"actual-{index}", tmp_path / "expected")


def test_progress_counts_both_runs(start_cluster, scenario):
    cluster = start_cluster(2, "--workers", 0)
    program_ids = [
        run_flood(cluster, "run", scenario, "--detach", *each)["program_id"] for each in [["--no-verify"], []]
    ]

    def read_total_units():
        programs = {program["id"]: program for program in cluster.run_json("history")["programs"]}
        return [programs[program_id]["total_units"] for program_id in program_ids]

    unit_count = read_total_units()[0]
    assert read_total_units() == [unit_count, 2 * unit_count] and unit_count > 0
    start_cluster(2, join=cluster)
    for program_id in program_ids:
        cluster.run_neap("wait", program_id)
    run_count = cluster.get_program(program_ids[1])["verification_run_count"]
    assert read_total_units() == [unit_count, run_count * unit_count]


def test_verify_excludes_no_verify(scenario, tmp_path):
    arguments = ("run", scenario, "--output-dir", tmp_path / "actual", "--verify", "--no-verify")
    assert "excludes" in run_command(NEAP_FLOOD, *arguments, expected_exit_code=2).stderr


def test_one_crash_does_not_restart_a_verified_program(start_cluster):
    cluster = start_cluster(3)
    cluster.wait_until_replicated()
    arguments = ("--verify", get_module_path("scripted_actions"), "--", "await", "absent")
    program_ids = [cluster.submit_program(*arguments) for _ in range(2)]
    for program_id in program_ids:
        wait_until(lambda: cluster.get_program(program_id)["task_count"], "the program has run a task")
    for index in range(3):
        cluster.kill_site(index)
        wait_until(lambda: len(cluster.get_active_addresses()) == 2, "the site is suspect")
        for program_id in program_ids:
            cluster.run_neap("explain", program_id)
        cluster.restart_stopped_sites()
        cluster.wait_until_replicated()
        assert [cluster.get_program(program_id)["attempt_number"] for program_id in program_ids] == [1, 1]
