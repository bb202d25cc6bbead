"""neap-flood publishes no stale forecast, loses no finished one, and says in its results what they mean."""

import base64
import json
import os
import re
import resource
import shutil
import signal
from pathlib import Path

from osgeo import gdal

from commands import NEAP_FLOOD, get_module_path, wait_until
from test_flood import SEQUENTIAL, assert_same_files, format_generated_terrain, run_forecasts, write_scenario
from test_flood_inputs import read_rows

FORMAT_3_DIRECTORY = Path(__file__).parent / "flood_format_3"


def write_small_scenario(directory, name="river", **settings):
    return write_scenario(directory, name, terrain=format_generated_terrain(100, 100), **settings)


def detach_forecasts(cluster, *arguments):
    result = cluster.run_command(NEAP_FLOOD, "run", "--detach", "--json", *arguments)
    return [forecast["program_id"] for forecast in json.loads(result.stdout)["forecasts"]]


def collect_forecasts(cluster, output_directory, *arguments, **options):
    return cluster.run_command(NEAP_FLOOD, "collect", "--output-dir", output_directory, "--json", *arguments, **options)


def list_published_names(output_directory):
    return sorted(path.parent.name for path in output_directory.glob("*/summary.json"))


def read_raster(path):
    return gdal.Open(str(path)).ReadAsArray()


def test_collect_refuses_a_name_whose_latest_attempt_failed(tmp_path, cluster):
    river, coast = (write_small_scenario(tmp_path, name) for name in ("river", "coast"))
    (tmp_path / "invalid").mkdir()
    invalid_river = write_small_scenario(tmp_path / "invalid", rain_rows="0,-5")
    output_directory = tmp_path / "output"
    detach_forecasts(cluster, coast)
    for arguments, expected_cause in [
        ([invalid_river], "is negative"),
        ([tmp_path / "absent" / "river.toml"], "absent/river.toml"),
        ([river, invalid_river], "two scenarios are named"),
        ([river, "--deadline", "sunrise"], "sunrise"),
        (["--dedline", "06:00", river], "--dedline"),
    ]:
        [program_id] = detach_forecasts(cluster, river)
        collect_forecasts(cluster, output_directory)
        assert list_published_names(output_directory) == ["coast", "river"]

        assert cluster.run_command(NEAP_FLOOD, "run", "--detach", *arguments, expected_exit_code=None).returncode != 0
        result = collect_forecasts(cluster, output_directory, expected_exit_code=1)
        assert expected_cause in json.loads(result.stdout)["forecasts"][1]["error"]
        assert list_published_names(output_directory) == ["coast"]
        assert expected_cause in collect_forecasts(cluster, tmp_path / "single", "river", expected_exit_code=1).stderr
        collect_forecasts(cluster, tmp_path / "single", program_id)

    cluster.run_command(NEAP_FLOOD, "remove", "river")
    collect_forecasts(cluster, output_directory)
    assert [program["name"] for program in cluster.run_json("programs")["programs"]] == ["flood/coast"]
    assert "no detached forecast" in cluster.run_command(NEAP_FLOOD, "remove", "river", expected_exit_code=1).stderr


def test_collect_refuses_a_name_whose_submitter_was_killed(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path)
    detach_forecasts(cluster, scenario)
    record = cluster.get_item("flood/attempt/river")
    scenario.unlink()
    os.mkfifo(scenario)  # Opening it blocks, as a file on a stalled network mount does.
    process = cluster.start_command(NEAP_FLOOD, "run", "--detach", scenario)
    wait_until(lambda: cluster.get_item("flood/attempt/river") != record, "the attempt is recorded")
    process.kill()
    result = collect_forecasts(cluster, tmp_path / "output", expected_exit_code=1)
    assert "the latest submission" in result.stderr and list_published_names(tmp_path / "output") == []


def test_collect_refuses_an_old_forecast_unless_given_its_program_id(tmp_path, cluster):
    [program_id] = detach_forecasts(cluster, write_small_scenario(tmp_path))
    collect_forecasts(cluster, tmp_path / "output")
    result = collect_forecasts(cluster, tmp_path / "output", "--max-age-hours", 1e-9, expected_exit_code=1)
    assert "hours old" in result.stderr and program_id in result.stderr
    assert list_published_names(tmp_path / "output") == []
    collect_forecasts(cluster, tmp_path / "single", program_id, "--max-age-hours", 1e-9)


def test_removing_the_latest_forecast_does_not_expose_an_earlier_one(tmp_path, cluster):
    for _ in range(2):
        detach_forecasts(cluster, write_small_scenario(tmp_path))
    collect_forecasts(cluster, tmp_path / "output", "river", "--remove")
    assert "has been removed" in collect_forecasts(cluster, tmp_path / "again", "river", expected_exit_code=1).stderr


def test_forecast_whose_files_cannot_be_written_stays_collectable(tmp_path, cluster):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

    scenario = write_small_scenario(tmp_path)
    run_arguments = (NEAP_FLOOD, "run", scenario, "--output-dir", tmp_path / "output")
    result = cluster.run_command(*run_arguments, preexec_fn=limit_file_size, expected_exit_code=1)
    assert list((tmp_path / "output").iterdir()) == []
    program_id = re.search(r"`neap-flood collect (\w+)`", result.stderr)[1]
    collect_forecasts(cluster, tmp_path / "collected", program_id, "--remove")
    cluster.run_command(*run_arguments)
    assert_same_files(tmp_path / "collected", tmp_path / "output")
    assert cluster.run_json("programs")["programs"] == []


def test_input_warnings_reach_whoever_collects_the_forecast(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path, "<b>river", rain_rows="0,60\n60,30")
    [expected] = run_forecasts([scenario], tmp_path / "expected", *SEQUENTIAL)
    [warning] = [warning for warning in expected["warnings"] if "<b>river.csv" in warning]
    detach_forecasts(cluster, scenario)
    result = collect_forecasts(cluster, tmp_path / "output", "<b>river")
    assert warning in result.stderr
    assert warning in json.loads(result.stdout)["forecasts"][0]["warnings"]
    assert warning in json.loads((tmp_path / "output" / "summary.json").read_text())["warnings"]
    assert "&lt;b&gt;river.csv" in (tmp_path / "output" / "report.html").read_text()

    (tmp_path / "copy").mkdir()
    copy = write_small_scenario(tmp_path / "copy", "<b>river", rain_rows="0,60\n60,30")
    run_forecasts([copy], tmp_path / "copy" / "output", *SEQUENTIAL)
    assert_same_files(tmp_path / "copy" / "output", tmp_path / "output")


def test_each_flooded_area_is_stated_with_the_members_that_flood_it(tmp_path):
    run_forecasts([write_small_scenario(tmp_path, members=6, warning_depths_m=[0.1])], tmp_path / "output", *SEQUENTIAL)
    fractions = read_raster(tmp_path / "output" / "exceedance_0.1m.tif")
    all_m2, half_m2, any_m2 = (25 * (fractions >= fraction).sum() for fraction in (1, 0.5, 0.1))
    assert 0 < all_m2 < half_m2 < any_m2
    [row] = read_rows(tmp_path / "output" / "warnings.csv")
    columns = ("all_members_area_m2", "half_of_members_area_m2", "area_m2")
    assert [int(row[column]) for column in columns] == [all_m2, half_m2, any_m2]
    text = " ".join(re.sub("<[^>]*>", " ", (tmp_path / "output" / "report.html").read_text()).split())
    areas = " ".join(f"{area_m2 / 1e4:.2f} ha" for area_m2 in (all_m2, half_m2, any_m2))
    assert f"In all members In at least half In at least one 0.1 m {areas}" in text


def store_program_output(cluster, tmp_path, output_path):
    """Submits a detached forecast whose output is that of `neap result --json` in `output_path`."""
    outputs = list(json.loads(output_path.read_text()).values())[-1]
    options = []
    for index, output in enumerate(outputs):
        value = output["value"].encode() if "value" in output else base64.b64decode(output["value_base64"])
        (tmp_path / str(index)).write_bytes(value)
        options += ["--input", f"{output['key']}={tmp_path / str(index)}"]
    keys = [output["key"] for output in outputs]
    cluster.submit_program(*options, "--name", "flood/river", get_module_path("copy_inputs"), "--", *keys)


def test_forecast_that_release_0_7_stored_is_collected(tmp_path, cluster):
    """The results lack only the fields that the release did not compute."""
    store_program_output(cluster, tmp_path, Path(__file__).parent / "flood_format_6.json")
    collect_forecasts(cluster, tmp_path / "output", "river")
    scenario = shutil.copytree(FORMAT_3_DIRECTORY, tmp_path / "inputs") / "river.toml"
    scenario.write_text(scenario.read_text() + "closed_edges = ['north']")
    run_forecasts([scenario], tmp_path / "expected", *SEQUENTIAL)
    summary = json.loads((tmp_path / "expected/summary.json").read_text())
    del summary["input_hashes"], summary["outflow_shares"]
    assert json.loads((tmp_path / "output/summary.json").read_text()) == summary
    for name in [*summary["rasters"], "outflow.csv", "gauges.csv"]:
        assert (tmp_path / "output" / name).read_bytes() == (tmp_path / "expected" / name).read_bytes()


def test_forecast_that_the_first_release_stored_is_collected(tmp_path, cluster):
    store_program_output(cluster, tmp_path, FORMAT_3_DIRECTORY / "output.json")
    assert "an earlier version" in collect_forecasts(cluster, tmp_path / "output", "river").stderr

    expected_paths = list((FORMAT_3_DIRECTORY / "expected").iterdir())
    assert len(expected_paths) == 7
    for expected_path in expected_paths:
        actual_path = tmp_path / "output" / expected_path.name
        if expected_path.suffix == ".tif":
            assert read_raster(actual_path).tolist() == read_raster(expected_path).tolist()
        elif expected_path.suffix == ".csv":
            assert actual_path.read_text() == expected_path.read_text()
        else:
            actual, expected = (json.loads(path.read_text()) for path in (actual_path, expected_path))
            for actual_member, expected_member in zip(actual.pop("members"), expected.pop("members"), strict=True):
                assert actual_member | expected_member == actual_member
            assert actual | expected == actual
