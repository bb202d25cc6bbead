"""An output directory never presents an old or mixed forecast as the current one, and keeps the user's files."""

import itertools
import json
import shutil
import signal
from pathlib import Path

import pytest

from commands import NEAP_FLOOD, run_command, wait_until
from test_flood import SEQUENTIAL, format_generated_terrain, list_run_arguments, run_forecasts, write_scenario
from test_flood_cycle import write_period_scenario
from test_flood_results import collect_forecasts, detach_forecasts, list_published_names


def write_tiny_scenario(directory, name="river", **settings):
    return write_scenario(directory, name, terrain=format_generated_terrain(16, 16), members=1, **settings)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.glob("*") if path.is_file()}


def test_only_the_files_of_the_earlier_forecast_are_deleted(tmp_path):
    output = tmp_path / "output"
    run_forecasts([write_tiny_scenario(tmp_path)], output, *SEQUENTIAL)
    names = ["depth_p90-2027-01-08.tif", "depth_p90.20270108.tif", "depth_p75.tif", "gauges.nc", "gauges.csv"]
    for name in names:
        (output / name).write_text("user")
    scenario = write_tiny_scenario(tmp_path, percentiles=[50], gauge="[{name = 'a', point = [10, 10]}]")
    run_forecasts([scenario], output, *SEQUENTIAL)
    files = read_files(output)
    assert {name for name in files if files[name] == b"user"} == {*names[:-1], "gauges.csv.~1~"}
    assert "depth_p90.tif" not in files
    (output / "summary.json").unlink()
    run_forecasts([scenario], output, *SEQUENTIAL)
    assert read_files(output) == files


def test_night_can_be_repeated_with_any_save_time(tmp_path):
    for hour, save_time_s in [(0, 3600), (1, 1200), (1, 2400), (1, 3600), (1, 3600), (2, 3600)]:
        start = {"initial_state": Path("output")} if hour else {}
        scenario = write_period_scenario(tmp_path, "night", hour, 1, save_state_at=save_time_s, **start)
        run_forecasts([scenario], tmp_path / "output", *SEQUENTIAL)
    assert len(list(tmp_path.glob("output/state_*"))) == 2


def test_kill_at_any_rename_mixes_no_forecasts(tmp_path):
    settings = {"percentiles": [50], "warning_depths_m": [0.1]}
    run_forecasts([write_tiny_scenario(tmp_path, **settings)], tmp_path / "first", *SEQUENTIAL)
    scenario = write_tiny_scenario(tmp_path, rain_rows="0,900", **settings | {"percentiles": [75]})
    for number in itertools.count(1):
        output = shutil.copytree(tmp_path / "first", tmp_path / str(number))
        strace = ("strace", "-f", "-e", "trace=/rename", "-e", f"inject=/rename:signal=KILL:when={number}")
        # strace counts each thread's calls. The first kill is within the withdrawal, and the second follows it.
        for _ in range(2):
            result = run_command(*strace, *list_run_arguments([scenario], output, *SEQUENTIAL), expected_exit_code=None)
            if result.returncode == 0:
                break
            assert result.returncode == -9, result.stderr
            run_command(*list_run_arguments([tmp_path / "absent.toml"], output, *SEQUENTIAL), expected_exit_code=1)
            assert (read_files(output), read_files(output / ".previous")) == ({}, read_files(tmp_path / "first"))
        if result.returncode == 0:
            break
    assert number > len(read_files(output))


@pytest.mark.parametrize(
    "arguments",
    [
        "run hills.toml river.toml --key-file absent",
        "run hills.toml river.toml copy/hills.toml --sequential",
        "run hills.toml river.toml --sequential --deadline sunrise",
        "run hills.toml --sequential --jobs river.toml",
        "run hills.toml river.toml --sequential --deadline",
        "collect hills river --key-file absent",
        "collect hills river --max-age-hours",
    ],
)
def test_command_that_fails_as_a_whole_withdraws_its_forecasts(tmp_path, arguments):
    scenarios = [write_tiny_scenario(tmp_path, name) for name in ("coast", "hills", "river")]
    run_forecasts(scenarios, tmp_path / "output", *SEQUENTIAL)
    result = run_command(
        NEAP_FLOOD, *arguments.split(), "--output-dir", "output", cwd=tmp_path, expected_exit_code=None
    )
    assert result.returncode > 0 and list_published_names(tmp_path / "output") == ["coast"]
    assert (tmp_path / "output" / "river" / ".previous" / "summary.json").exists()


def test_collect_keeps_a_removed_forecast_only_while_it_is_current(tmp_path, cluster):
    hills, river = (write_tiny_scenario(tmp_path, name) for name in ("hills", "river"))
    output = tmp_path / "output"
    detach_forecasts(cluster, river)
    collect_forecasts(cluster, output, "--remove")
    shutil.copytree(output / "river", output / "copy")
    detach_forecasts(cluster, hills)
    collect_forecasts(cluster, output, "--remove")
    assert list_published_names(output) == ["copy", "hills", "river"]

    detach_forecasts(cluster, river)
    collect_forecasts(cluster, tmp_path / "elsewhere", "river", "--remove")
    assert "has been removed" in collect_forecasts(cluster, output, expected_exit_code=1).stderr
    assert list_published_names(output) == ["copy", "hills"]
    assert "hours old" in collect_forecasts(cluster, output, "--max-age-hours", 1e-9, expected_exit_code=1).stderr
    assert list_published_names(output) == ["copy"]

    detach_forecasts(cluster, hills, river)
    collect_forecasts(cluster, output)
    run_command(NEAP_FLOOD, "collect", "--output-dir", output, "--key-file", tmp_path / "absent", expected_exit_code=1)
    assert list_published_names(output) == ["copy"]


def test_collect_restores_a_removed_forecast_that_a_failed_collect_has_withdrawn(tmp_path, cluster):
    output = tmp_path / "output"
    detach_forecasts(cluster, write_period_scenario(tmp_path, "river", 0, 1, save_state_at=3600))
    collect_forecasts(cluster, output, "--remove")
    files = read_files(output / "river")
    for _ in range(2):
        collect_forecasts(cluster, output, "--key-file", tmp_path / "absent", expected_exit_code=1)
    assert list_published_names(output) == []
    [report] = json.loads(collect_forecasts(cluster, output, "--remove").stdout)["forecasts"]
    assert report["name"] == "river" and "error" not in report
    assert read_files(output / "river") == files


def test_option_without_a_value_is_a_failed_attempt(tmp_path, cluster):
    hills, river = (write_tiny_scenario(tmp_path, name) for name in ("hills", "river"))
    for arguments in [
        (river, "--detach", "--deadline"),
        (river, "--deadline", "--detach"),
        ("--detach", "--deadline", river, hills),
        ("--detach", "--timeout", river),
    ]:
        detach_forecasts(cluster, river)
        assert cluster.run_command(NEAP_FLOOD, "run", *arguments, expected_exit_code=None).returncode > 0
        assert "failed: " in collect_forecasts(cluster, tmp_path / "output", "river", expected_exit_code=1).stderr


def test_name_that_is_too_long_fails_only_its_own_scenario(tmp_path, cluster):
    scenarios = [write_tiny_scenario(tmp_path, name) for name in ("n" * 245, "river")]
    cluster.run_command(NEAP_FLOOD, "run", "--detach", *scenarios, expected_exit_code=1)
    collect_forecasts(cluster, tmp_path / "output")
    assert list_published_names(tmp_path / "output") == ["river"]


def test_program_id_is_collected_while_other_shards_are_unavailable(tmp_path, start_cluster):
    cluster = start_cluster(5)
    cluster.wait_until_replicated()
    program_ids = detach_forecasts(cluster, *(write_tiny_scenario(tmp_path, f"river-{index}") for index in range(12)))
    collect_forecasts(cluster, tmp_path / "all")
    # Some two sites hold both replicas of a shard.
    for indexes in itertools.combinations(range(5), 2):
        for index in indexes:
            cluster.signal_site(index, signal.SIGSTOP)
        for index in indexes:
            cluster.kill_site(index)
        if cluster.run_neap("programs", "--timeout", 4, expected_exit_code=None).returncode != 0:
            break
        cluster.restart_stopped_sites()
        cluster.wait_until_replicated()

    def find_available_program():
        for program_id in program_ids:
            if (
                cluster.run_neap("result", program_id, "--json", "--timeout", 2, expected_exit_code=None).returncode
                == 0
            ):
                return program_id
        return None

    collect_forecasts(cluster, tmp_path / "single", wait_until(find_available_program, "a result is available"))
    assert (tmp_path / "single" / "summary.json").exists()


@pytest.mark.parametrize(
    "arguments",
    [
        "collect river --max-age 5 --output-dir output",
        "collect --max-age 5 river --output-dir output",
        "collect --remov river --output-dir output",
        "collect river --ouput-dir output",
        "run river.toml --keyfile river.csv --output-dir output",
        "run river.toml --sequential --outdir=output",
    ],
)
def test_misspelled_option_withdraws_the_only_forecast(tmp_path, arguments):
    run_forecasts([write_tiny_scenario(tmp_path)], tmp_path / "output", *SEQUENTIAL)
    run_command(NEAP_FLOOD, *arguments.split(), cwd=tmp_path, expected_exit_code=2)
    assert not (tmp_path / "output" / "summary.json").exists()
    assert (tmp_path / "output" / ".previous" / "summary.json").exists()


def test_misspelled_option_withdraws_all_collected_forecasts(tmp_path, cluster):
    detach_forecasts(cluster, write_tiny_scenario(tmp_path))
    collect_forecasts(cluster, tmp_path / "output")
    collect_forecasts(cluster, tmp_path / "output", "--max-age", 5, expected_exit_code=2)
    assert list_published_names(tmp_path / "output") == []


def detach_without_cluster(cluster, scenario, state_directory):
    """Port 1 of this host has no listener."""
    arguments = ("run", "--detach", scenario, "--connect", "127.0.0.1:1", "--timeout", 0.2)
    environment = {"XDG_STATE_HOME": str(state_directory), "NEAP_KEY_FILE": str(cluster.key_file)}
    assert run_command(NEAP_FLOOD, *arguments, environment=environment, expected_exit_code=None).returncode > 0


def test_collect_refuses_a_name_whose_latest_attempt_did_not_reach_the_cluster(tmp_path, cluster):
    environment = {"XDG_STATE_HOME": str(tmp_path / "state")}
    scenario = write_tiny_scenario(tmp_path)
    detach_forecasts(cluster, scenario)
    collect_forecasts(cluster, tmp_path / "output")
    detach_without_cluster(cluster, scenario, tmp_path / "state")
    result = collect_forecasts(cluster, tmp_path / "output", environment=environment, expected_exit_code=1)
    assert "has not reached the cluster" in result.stderr
    assert list_published_names(tmp_path / "output") == []
    other_machine = {"XDG_STATE_HOME": str(tmp_path / "other-state")}
    cluster.run_command(NEAP_FLOOD, "run", "--detach", scenario, environment=other_machine)
    collect_forecasts(cluster, tmp_path / "output", environment=environment)


def test_collect_without_names_refuses_a_name_whose_first_attempt_did_not_reach_the_cluster(tmp_path, cluster):
    environment = {"XDG_STATE_HOME": str(tmp_path / "state")}
    detach_forecasts(cluster, write_tiny_scenario(tmp_path, "hills"))
    detach_without_cluster(cluster, write_tiny_scenario(tmp_path), tmp_path / "state")
    result = collect_forecasts(cluster, tmp_path / "output", environment=environment, expected_exit_code=1)
    assert "river" in result.stderr and "has not reached the cluster" in result.stderr
    assert list_published_names(tmp_path / "output") == ["hills"]
    cluster.run_command(NEAP_FLOOD, "remove", "river", environment=environment)
    collect_forecasts(cluster, tmp_path / "output", environment=environment)


def test_collect_without_names_keeps_the_forecasts_of_a_run_that_were_collected_by_id(tmp_path, cluster):
    """The limit of the file size makes `run` fail, and leave its programs on the cluster."""
    scenarios = [write_tiny_scenario(tmp_path, name) for name in ("coast", "hills")]
    output = tmp_path / "output"
    shell = ("sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh")
    cluster.run_command(*shell, NEAP_FLOOD, "run", *scenarios, "--output-dir", output, expected_exit_code=1)
    programs = json.loads(cluster.run_neap("programs", "--json").stdout)["programs"]
    collect_forecasts(cluster, output, *(program["id"] for program in programs if program["state"] == "succeeded"))
    detach_forecasts(cluster, write_tiny_scenario(tmp_path))
    collect_forecasts(cluster, output)
    assert list_published_names(output) == ["coast", "hills", "river"]


@pytest.mark.parametrize("has_old_key", [False, True])
def test_collect_refuses_a_name_whose_latest_attempt_lacked_the_key(tmp_path, cluster, has_old_key):
    options = {"environment": {"XDG_STATE_HOME": str(tmp_path / "state")}, "expected_exit_code": 1}
    scenario, key_file = write_tiny_scenario(tmp_path), tmp_path / "client-key"
    detach_forecasts(cluster, scenario)
    if has_old_key:
        key_file.touch(0o600)
        key_file.write_text("1f" * 32)
    cluster.run_command(NEAP_FLOOD, "run", "--detach", scenario, "--key-file", key_file, "--timeout", 0.2, **options)
    shutil.copy(cluster.key_file, key_file)
    result = collect_forecasts(cluster, tmp_path / "output", "--key-file", key_file, **options)
    assert "has not reached the cluster" in result.stderr


def test_outcome_of_a_paused_submitter_does_not_replace_a_later_attempt(tmp_path, cluster):
    """The test repeats the first submitter's last write after the second has finished."""
    scenario = write_tiny_scenario(tmp_path)
    [program_id] = detach_forecasts(cluster, scenario)
    items = {name: cluster.get_item(name) for name in ("flood/attempt/river", "flood/outcome/river")}
    [name] = [name for name, value in items.items() if program_id.encode() in value]
    detach_forecasts(cluster, scenario)
    cluster.run_neap("put", name, "-", stdin=items[name])
    collect_forecasts(cluster, tmp_path / "output", expected_exit_code=1)


def test_forecast_from_the_future_is_refused(tmp_path, cluster):
    [program_id] = detach_forecasts(cluster, write_tiny_scenario(tmp_path))
    record = {"start_time": "2100-01-01T00:00:00Z", "program_id": program_id, "error": ""}
    cluster.run_neap("put", "flood/attempt/river", "-", stdin=json.dumps(record).encode())
    assert "in the future" in collect_forecasts(cluster, tmp_path / "output", expected_exit_code=1).stderr
