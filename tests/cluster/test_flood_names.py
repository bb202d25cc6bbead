"""A name of a detached forecast belongs to one catchment of one project, and the results identify their inputs."""

import json
import os
from pathlib import Path

import pytest

from commands import NEAP_FLOOD, finish_command, wait_until
from test_flood import SEQUENTIAL, assert_same_files, format_generated_terrain, run_forecasts, write_scenario
from test_flood_results import collect_forecasts, detach_forecasts, list_published_names


def write_team_scenario(directory, column_count, name="gully", **settings):
    directory.mkdir(exist_ok=True)
    return write_scenario(directory, name, terrain=format_generated_terrain(column_count, 16), members=1, **settings)


def read_summary(directory):
    return json.loads((directory / "summary.json").read_text())


def collect_column_count(cluster, directory, *arguments, **options):
    collect_forecasts(cluster, directory, "gully", *arguments, **options)
    return read_summary(directory)["column_count"]


def make_user(directory):
    return {"environment": {"XDG_STATE_HOME": str(directory / "state")}}


def test_name_of_another_catchment_is_refused_and_keeps_its_forecast(tmp_path, cluster):
    first, second = write_team_scenario(tmp_path / "a", 20), write_team_scenario(tmp_path / "b", 30)
    detach_forecasts(cluster, first)
    error = cluster.run_command(NEAP_FLOOD, "run", "--detach", second, expected_exit_code=1).stderr
    assert str(first) in error and "--replace" in error and "--project" in error
    assert collect_column_count(cluster, tmp_path / "output") == 20
    detach_forecasts(cluster, second, "--replace")
    assert collect_column_count(cluster, tmp_path / "output") == 30
    cluster.run_command(NEAP_FLOOD, "run", "--detach", first, expected_exit_code=1)
    cluster.run_command(NEAP_FLOOD, "remove", "gully")
    detach_forecasts(cluster, first)
    assert collect_column_count(cluster, tmp_path / "output") == 20


def test_user_collects_no_other_terrain_than_the_one_just_submitted(tmp_path, cluster):
    first, second = write_team_scenario(tmp_path / "a", 20), write_team_scenario(tmp_path / "b", 30)
    first_user, second_user = make_user(tmp_path / "a"), make_user(tmp_path / "b")
    cluster.run_command(NEAP_FLOOD, "run", "--detach", first, **first_user)
    cluster.run_command(NEAP_FLOOD, "run", "--detach", second, expected_exit_code=1, **second_user)
    result = collect_forecasts(cluster, tmp_path / "output", "gully", expected_exit_code=1, **second_user)
    assert "another terrain" in result.stderr
    assert collect_column_count(cluster, tmp_path / "output", **first_user) == 20

    cluster.run_command(NEAP_FLOOD, "run", "--detach", "--replace", second, **second_user)
    result = collect_forecasts(cluster, tmp_path / "output", "gully", expected_exit_code=1, **first_user)
    assert str(second) in result.stderr and not (tmp_path / "output/summary.json").exists()
    assert collect_column_count(cluster, tmp_path / "output", **second_user) == 30


def test_refused_change_of_a_scenarios_own_terrain_is_a_failed_attempt(tmp_path, cluster):
    detach_forecasts(cluster, write_team_scenario(tmp_path, 20))
    cluster.run_command(NEAP_FLOOD, "run", "--detach", write_team_scenario(tmp_path, 30), expected_exit_code=1)
    result = collect_forecasts(cluster, tmp_path / "output", "gully", expected_exit_code=1, **make_user(tmp_path))
    assert "--replace" in result.stderr


def test_same_catchment_from_another_directory_supersedes_the_forecast(tmp_path, cluster):
    detach_forecasts(cluster, write_team_scenario(tmp_path / "monday", 20))
    [program_id] = detach_forecasts(cluster, write_team_scenario(tmp_path / "tuesday", 20, rain_rows="0,5"))
    [report] = json.loads(collect_forecasts(cluster, tmp_path / "output", "gully").stdout)["forecasts"]
    assert report["program_id"] == program_id and report["scenario_source"].endswith("tuesday/gully.toml")


def test_collect_cancels_the_earlier_forecasts_of_its_name_and_terrain(tmp_path, cluster):
    def detach_endless_forecast(*options):
        scenario = write_team_scenario(tmp_path, 2000, rain_rows="0,20", duration_s=30 * 86400)
        return detach_forecasts(cluster, scenario, "--no-verify", *options)[0]

    superseded_id, other_id = detach_endless_forecast(), detach_endless_forecast("--project", "other")
    invalid = write_team_scenario(tmp_path, 2000, rain_rows="0,-5")
    cluster.run_command(NEAP_FLOOD, "run", "--detach", invalid, expected_exit_code=1)
    scenario = write_team_scenario(tmp_path, 2000, duration_s=60)
    [latest_id] = detach_forecasts(cluster, scenario, "--no-verify", "--deadline", "2100-01-01T00:00:00Z")
    collect_forecasts(cluster, tmp_path / "output")
    states = {program["id"]: program["state"] for program in cluster.run_json("programs")["programs"]}
    assert states == {superseded_id: "cancelled", other_id: "running", latest_id: "succeeded"}
    cluster.run_neap("cancel", other_id)


def test_killed_submitter_from_another_directory_is_an_unfinished_attempt(tmp_path, cluster):
    scenario = write_team_scenario(tmp_path / "monday", 20)
    detach_forecasts(cluster, scenario)
    successor = write_team_scenario(tmp_path / "tuesday", 20)
    successor.with_suffix(".csv").unlink()
    os.mkfifo(successor.with_suffix(".csv"))  # Opening it blocks, as a file on a stalled network mount does.
    process = cluster.start_command(NEAP_FLOOD, "run", "--detach", successor, **make_user(tmp_path))
    wait_until(
        lambda: cluster.run_neap("get", "flood/pending/gully", expected_exit_code=None).returncode == 0
        or process.poll() is not None,
        "the attempt is recorded",
    )
    process.kill()
    assert "the latest submission" in collect_forecasts(cluster, tmp_path / "output", expected_exit_code=1).stderr
    detach_forecasts(cluster, scenario)
    collect_forecasts(cluster, tmp_path / "output")


def test_one_of_several_racing_submitters_gets_each_name(tmp_path, cluster):
    names, column_counts = [f"gully-{index}" for index in range(12)], (20, 24, 28)
    commands = [
        [write_team_scenario(tmp_path / str(count), count, name) for name in names] + ["--detach", "--json"]
        for count in column_counts
    ]
    processes = [cluster.start_command(NEAP_FLOOD, "run", *command) for command in commands]
    winners = []
    for count, process in zip(column_counts, processes):
        reports = json.loads(finish_command(process, expected_exit_code=None).stdout)["forecasts"]
        assert all("another terrain" in report.get("error", "another terrain") for report in reports)
        winners += [(report["name"], count) for report in reports if "error" not in report]
    assert sorted(name for name, _ in winners) == sorted(names)
    collect_forecasts(cluster, tmp_path / "output", **make_user(tmp_path))
    assert [(name, read_summary(tmp_path / "output" / name)["column_count"]) for name, _ in winners] == winners


def test_projects_have_separate_names(tmp_path, cluster):
    column_counts = {(): 20, ("--project", "a"): 24, ("--project", "b"): 28}
    for options, count in column_counts.items():
        detach_forecasts(cluster, write_team_scenario(tmp_path / str(count), count), *options)
    [program_id] = detach_forecasts(cluster, write_team_scenario(tmp_path, 32, "coast"), "--project", "a")
    for options, count in column_counts.items():
        collect_forecasts(cluster, tmp_path / f"all-{count}", *options)
        assert list_published_names(tmp_path / f"all-{count}") == (["coast", "gully"] if count == 24 else ["gully"])
        assert read_summary(tmp_path / f"all-{count}/gully")["column_count"] == count
    assert json.loads(collect_forecasts(cluster, tmp_path / "id", program_id).stdout)["forecasts"][0]["name"] == "coast"

    cluster.run_command(NEAP_FLOOD, "remove", "gully", "--project", "a")
    names = [program["name"] for program in cluster.run_json("programs")["programs"]]
    assert sorted(names) == ["flood/a/coast", "flood/b/gully", "flood/gully"]
    arguments = ("run", "--detach", tmp_path / "28/gully.toml", "--project", "b", "--deadline", "sunrise")
    cluster.run_command(NEAP_FLOOD, *arguments, expected_exit_code=2)
    collect_forecasts(cluster, tmp_path / "output", "--project", "b", expected_exit_code=1)
    assert collect_column_count(cluster, tmp_path / "output") == 20


@pytest.mark.parametrize("project", ["", "a/b", ".."])
def test_invalid_project_is_refused(tmp_path, cluster, project):
    assert "--project" in collect_forecasts(cluster, tmp_path, "--project", project, expected_exit_code=2).stderr


def test_attempt_of_an_earlier_release_is_collected_and_superseded(tmp_path, cluster):
    [program_id] = detach_forecasts(cluster, write_team_scenario(tmp_path, 20))
    record = {"start_time": json.loads(cluster.get_item("flood/attempt/gully"))["start_time"], "error": ""}
    cluster.run_neap("delete", "flood/terrain/gully")
    cluster.run_neap("put", "flood/attempt/gully", "-", stdin=json.dumps(record | {"program_id": ""}).encode())
    cluster.run_neap("put", "flood/outcome/gully", "-", stdin=json.dumps(record | {"program_id": program_id}).encode())
    assert collect_column_count(cluster, tmp_path / "output") == 20
    detach_forecasts(cluster, write_team_scenario(tmp_path, 30))
    assert collect_column_count(cluster, tmp_path / "output") == 30


def test_collected_results_have_the_hashes_that_the_submission_printed(tmp_path, cluster):
    scenario = write_team_scenario(tmp_path, 20)
    output = cluster.run_command(NEAP_FLOOD, "run", "--detach", "--json", "--project", "a", scenario).stdout
    collect_forecasts(cluster, tmp_path / "collected", "gully", "--project", "a")
    assert read_summary(tmp_path / "collected")["input_hashes"] == json.loads(output)["forecasts"][0]["input_hashes"]
    run_forecasts([scenario], tmp_path / "sequential", *SEQUENTIAL)
    assert_same_files(tmp_path / "collected", tmp_path / "sequential")


@pytest.mark.parametrize(
    "settings, expected_names",
    [
        ({"tile_size": 16, "deadline": Path("06:00")}, []),
        ({"rain_rows": "0,61\n300,150\n900,0"}, ["rainfall"]),
        ({"manning_n": 0.04}, ["settings"]),
        ({"closed_edges": ["south"]}, ["boundaries"]),
        ({"drainage_mm_per_h": 1}, ["roughness_and_losses"]),
        ({"seed": 2}, ["terrain", "boundaries", "settings"]),
    ],
)
def test_each_input_changes_its_own_hash(tmp_path, settings, expected_names):
    scenarios = [write_team_scenario(tmp_path, 20, "first"), write_team_scenario(tmp_path, 20, "second", **settings)]
    first, second = (report["input_hashes"] for report in run_forecasts(scenarios, tmp_path / "output", *SEQUENTIAL))
    assert [name for name in first if first[name] != second[name]] == expected_names
