"""Each failure of a command that can reach the cluster is a failed program in its history."""

import fcntl
import json
import os
import signal

import pytest

from commands import NEAP_FLOOD, finish_command, wait_until
from test_flood import format_generated_terrain, write_scenario
from test_flood_publication import write_tiny_scenario
from test_flood_results import collect_forecasts, detach_forecasts, list_published_names
from test_recovery import kill_both_replicas, recover_cluster


def list_failed_names(cluster):
    programs = cluster.run_json("history")["programs"]
    return sorted(program["name"] for program in programs if program["state"] == "failed")


@pytest.mark.parametrize(
    "arguments, exit_code, expected_names",
    [
        ("run river.toml hills.toml --detach --deadline 6h", 2, ["flood/hills", "flood/river"]),
        ("run river.toml --detatch", 2, ["flood/river"]),
        ("run river.toml copy/river.toml --detach", 1, ["flood/river"]),
        ("run river.toml copy/river.toml --output-dir output", 1, ["flood/river"]),
        ("run river.toml --output-dir output --deadline 6h", 2, ["flood/river"]),
        ("run river.toml --output-dir output --deadline 6h --sequential", 2, []),
        ("collect --output-dir output", 1, ["neap-flood collect"]),
        ("collect --output-dir output --max-age-hours 0", 2, ["neap-flood collect"]),
        ("collect river --output-dir output", 1, ["flood/river"]),
    ],
)
def test_refused_command_is_listed_as_failed(start_cluster, tmp_path, arguments, exit_code, expected_names):
    cluster = start_cluster(2)
    cluster.run_neap("programs")
    write_tiny_scenario(tmp_path)
    cluster.run_command(NEAP_FLOOD, *arguments.split(), cwd=tmp_path, expected_exit_code=exit_code)
    assert list_failed_names(cluster) == expected_names


def test_forecast_that_collect_cannot_write_or_refuses_is_counted_as_failed(start_cluster, tmp_path):
    cluster = start_cluster(2)
    scenario = write_tiny_scenario(tmp_path)
    detach_forecasts(cluster, scenario)
    assert "Not a directory" in collect_forecasts(cluster, scenario / "output", expected_exit_code=1).stderr
    wait_until(lambda: b"1 failed" in cluster.run_neap("status").stdout, "status counts the failure")
    collect_forecasts(cluster, tmp_path / "output", "--max-age-hours", 1e-9, expected_exit_code=1)
    history = cluster.run_json("history")
    failures = [event["text"] for event in history["events"] if "not collected" in event["text"]]
    assert len(failures) == 2 and b"1 failed" in cluster.run_neap("status").stdout
    assert [program["note"] in failures[1] for program in history["programs"] if program["state"] == "failed"] == [True]


@pytest.mark.parametrize("names", [[], ["river"], ["river", "hills"]])
def test_repeated_collect_with_remove_keeps_its_forecasts_and_records_no_failure(start_cluster, tmp_path, names):
    cluster, output = start_cluster(2), tmp_path / "output"
    detach_forecasts(cluster, *(write_tiny_scenario(tmp_path, name) for name in ("river", "hills")))
    collect_forecasts(cluster, output, *names, "--remove")
    expected_paths = sorted(output.rglob("*"))
    collect_forecasts(cluster, output, *names, "--remove")
    assert sorted(output.rglob("*")) == expected_paths
    assert list_failed_names(cluster) == []


def test_interrupt_ends_a_run_whose_cluster_is_unreachable(start_cluster, tmp_path):
    cluster = start_cluster(2)
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(300, 300), duration_s=2_000_000)
    process = cluster.start_command(NEAP_FLOOD, "run", scenario, "--output-dir", tmp_path / "output", "--timeout", 5)
    wait_until(lambda: '"running"' in json.dumps(cluster.run_json("programs")), "the forecast runs")
    for index in range(2):
        cluster.kill_site(index)
    process.send_signal(signal.SIGTERM)
    assert finish_command(process, expected_exit_code=None).returncode in (1, 4)


def test_detach_works_after_a_recovery_that_lost_a_catalog_shard(start_cluster, tmp_path):
    cluster = start_cluster(5)
    kill_both_replicas(cluster)
    assert recover_cluster(cluster)["lost_catalog_shard_count"] > 0
    # With this many names, some have their outcome in a lost shard.
    detach_forecasts(cluster, *(write_tiny_scenario(tmp_path, f"river{index}") for index in range(60)))


def collect_after_recovery(start_cluster, directory):
    """Returns the cluster, and the program id and the report of each name whose latest attempt succeeded."""
    cluster = start_cluster(5)
    cluster.wait_until_replicated()
    names, output = [f"river{index:02}" for index in range(90)], directory / "output"
    program_ids = detach_forecasts(cluster, "--no-verify", *(write_tiny_scenario(directory, name) for name in names))
    absent_scenarios = [directory / "absent" / f"{name}.toml" for name in names[60:]]
    cluster.run_command(NEAP_FLOOD, "run", "--detach", *absent_scenarios, expected_exit_code=1)
    collect_forecasts(cluster, output, *names[:60])
    kill_both_replicas(cluster)
    assert recover_cluster(cluster)["lost_catalog_shard_count"] > 0
    wait_until(
        lambda: {program["id"] for program in cluster.run_json("programs")["programs"]} == set(program_ids),
        "all programs have moved to a live catalog shard",
    )
    reports = json.loads(collect_forecasts(cluster, output, expected_exit_code=1).stdout)["forecasts"]
    assert [report["name"] for report in reports] == names
    assert set(list_published_names(output)).isdisjoint(names[60:])
    return cluster, list(zip(program_ids, reports[:60]))


def test_collect_after_a_recovery_needs_only_the_attempt_item(start_cluster, tmp_path):
    cluster, forecasts = collect_after_recovery(start_cluster, tmp_path)
    for program_id, report in forecasts:
        if cluster.run_neap("get", f"flood/attempt/{report['name']}", expected_exit_code=None).returncode == 0:
            assert report.get("program_id") == program_id, report
        else:
            assert program_id in report["error"]


def test_forecast_that_cannot_be_restored_withdraws_no_other(start_cluster, tmp_path):
    cluster, output = start_cluster(2), tmp_path / "output"
    detach_forecasts(cluster, *(write_tiny_scenario(tmp_path, name) for name in ("river", "hills")))
    collect_forecasts(cluster, output, "river", "hills", "--remove")
    collect_forecasts(cluster, output, "--key-file", tmp_path / "absent", expected_exit_code=1)
    descriptor = os.open(output / "river", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = collect_forecasts(cluster, output, "river", "hills", "--remove", expected_exit_code=1)
    os.close(descriptor)
    assert "river: cannot restore" in result.stderr
    assert (output / "hills" / "summary.json").exists()
