"""neap-flood gives the same files with the sequential driver, with --local and on a cluster, whatever the tiling."""

import json
import os
import pty
import random
import signal
from pathlib import Path

import pytest

from commands import NEAP_FLOOD, finish_command, run_command, start_command, wait_until
from known_bugs import mark_known_bug, verify_promise

LOCAL = ("--local", "--workers", 3)
SEQUENTIAL = ("--sequential", "--jobs", 4)


def write_scenario(directory, name, rain_rows="0,60\n300,150\n900,0", **settings):
    """A Path in `settings` becomes a TOML string; other values are written as they are."""
    (directory / f"{name}.csv").write_text(f"time_s,rain_mm_per_h\n{rain_rows}\n")
    settings = {"rainfall": Path(f"{name}.csv"), "duration_s": 1200, "members": 3, "seed": 1} | settings
    lines = [f"{key} = '{value}'" if isinstance(value, Path) else f"{key} = {value}" for key, value in settings.items()]
    (directory / f"{name}.toml").write_text("\n".join(lines))
    return directory / f"{name}.toml"


def format_generated_terrain(column_count, row_count):
    return f"{{columns = {column_count}, rows = {row_count}, cell_size_m = 5}}"


def write_terrain(path, column_count, row_count, get_elevation_m):
    rows = [" ".join(str(get_elevation_m(column, row)) for column in range(column_count)) for row in range(row_count)]
    header = f"ncols {column_count}\nnrows {row_count}\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999\n"
    path.write_text(header + "\n".join(rows))
    return path


def list_run_arguments(scenarios, output_directory, *options):
    return (NEAP_FLOOD, "run", *scenarios, "--output-dir", output_directory, "--json", *options)


def run_forecasts(scenarios, output_directory, *options):
    return json.loads(run_command(*list_run_arguments(scenarios, output_directory, *options)).stdout)["forecasts"]


def assert_same_files(actual_directory, expected_directory):
    actual, expected = (
        {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
        for directory in (actual_directory, expected_directory)
    )
    assert any(name.endswith("summary.json") for name in expected)
    assert [name for name in sorted(actual | expected) if actual.get(name) != expected.get(name)] == []


def compare_local_with_sequential(scenarios, directory):
    """Returns the reports of the --local run."""
    run_forecasts(scenarios, directory / "sequential", *SEQUENTIAL)
    reports = run_forecasts(scenarios, directory / "local", *LOCAL)
    assert_same_files(directory / "local", directory / "sequential")
    assert all(report["volume_error"] == 0 for report in reports)
    return reports


def read_members(output_directory):
    return json.loads((output_directory / "summary.json").read_text())["members"]


def list_running_fractions(cluster):
    programs = cluster.run_json("programs")["programs"]
    return [each["completed_units"] / max(each["total_units"], 1) for each in programs if each["state"] == "running"]


@pytest.fixture
def data_directory():
    if not os.environ.get("NEAP_DATA_DIR"):
        pytest.skip("NEAP_DATA_DIR does not name a directory of real terrain")
    return Path(os.environ["NEAP_DATA_DIR"]).resolve()


def write_random_scenario(directory, seed, **settings):
    """Rough terrain with NODATA, intermittent local storms, and tiles down to the width of a halo."""
    generator = random.Random(seed)
    slope_x, slope_y = generator.uniform(-1, 1), generator.uniform(-1, 1)
    roughness_m = generator.choice([0.02, 1.5])

    def get_elevation_m(column, row):
        is_nodata = generator.random() < 0.01 or column + row < 15
        return -9999 if is_nodata else 1700 + slope_x * column + slope_y * row + roughness_m * generator.random()

    size = [generator.choice([20, 63, 64, 129, 250]) for _ in range(2)]
    storms = f"{{count = 3, radius_m = {generator.uniform(60, 300)}, speed_m_per_s = {generator.choice([0, 1, 8])}}}"
    return write_scenario(
        directory,
        f"random-{seed}",
        rain_rows="0,0\n200,1500\n500,0\n1100,900\n1400,0" if seed % 2 else "0,1200\n1400,0",
        terrain=write_terrain(directory / f"random-{seed}.asc", *size, get_elevation_m),
        duration_s=1500,
        members=2,
        seed=seed,
        manning_n=0.02,
        tile_size=generator.choice([16, 40, 70]),
        steps_per_round=generator.choice([1, 4, 8, 16, 64]),
        **({"storms": storms} if seed % 4 else {}),
        **settings,
    )


@pytest.mark.parametrize("rounds_per_exchange", [1, 2])
def test_tiled_run_equals_sequential_driver(tmp_path, rounds_per_exchange):
    scenarios = [write_random_scenario(tmp_path, seed, rounds_per_exchange=rounds_per_exchange) for seed in range(16)]
    reports = compare_local_with_sequential(scenarios, tmp_path)
    assert sum(report["max_depth_m"] > 0.01 for report in reports) >= 14


@pytest.mark.parametrize("steps_per_round", [16, 64])
def test_strips_of_wide_patches_equal_narrow_tiles(tmp_path, steps_per_round):
    settings = {
        "rain_rows": "0,400",
        "terrain": "{columns = 1600, rows = 40, cell_size_m = 1}",
        "storms": "{count = 6, radius_m = 200, speed_m_per_s = 0.5}",
        "duration_s": 400,
        "members": 1,
        "steps_per_round": steps_per_round,
    }
    scenarios = [write_scenario(tmp_path, f"tile-{size}", tile_size=size, **settings) for size in (130, 1664)]
    _, whole = compare_local_with_sequential(scenarios, tmp_path)
    round_count = read_members(tmp_path / "local" / "tile-1664")[0]["step_count"] / steps_per_round
    assert whole["max_depth_m"] > 0.1
    assert whole["task_count"] < round_count


def write_shaft_scenario(directory, shaft_depth_m):
    def get_elevation_m(column, row):
        return 0.3 * (abs(column - 31) + abs(row - 20)) or -shaft_depth_m

    terrain = write_terrain(directory / "shaft.asc", 60, 41, get_elevation_m)
    return write_scenario(directory, "shaft", rain_rows="0,600", terrain=terrain, tile_size=16)


def test_unstable_rounds_are_redone_as_in_sequential_driver(tmp_path):
    compare_local_with_sequential([write_shaft_scenario(tmp_path, 30)], tmp_path)
    assert all(member["restart_count"] > 0 for member in read_members(tmp_path / "local"))


@pytest.mark.parametrize("mode", [LOCAL, SEQUENTIAL], ids=["local", "sequential"])
def test_failed_scenarios_leave_no_summary_and_do_not_stop_others(tmp_path, mode):
    scenarios = [
        write_shaft_scenario(tmp_path, 900),
        write_scenario(tmp_path, "negative", rain_rows="0,-5", terrain=format_generated_terrain(30, 30)),
        write_scenario(tmp_path, "valid", terrain=format_generated_terrain(30, 30)),
    ]
    (tmp_path / "output" / "negative").mkdir(parents=True)
    (tmp_path / "output" / "negative" / "summary.json").write_text("earlier")
    result = run_command(*list_run_arguments(scenarios, tmp_path / "output", *mode), expected_exit_code=1)
    assert "exceeds the limit of 200 m" in result.stderr
    assert 'negative.csv:2: rain_mm_per_h "-5" is negative' in result.stderr
    assert [path.parent.name for path in tmp_path.glob("output/*/summary.json")] == ["valid"]
    assert (tmp_path / "output" / "negative" / ".previous" / "summary.json").read_text() == "earlier"


@mark_known_bug("relaxed-speed-limits")
def test_dry_tiles_cost_no_tasks(tmp_path):
    settings = {"terrain": format_generated_terrain(959, 959), "tile_size": 48, "steps_per_round": 16, "members": 1}
    scenarios = [
        write_scenario(tmp_path, "dry", rain_rows="0,0", **settings),
        write_scenario(tmp_path, "storm", storms="{count = 1, radius_m = 100, speed_m_per_s = 0}", **settings),
    ]
    dry, storm = compare_local_with_sequential(scenarios, tmp_path)
    dry_rounds, storm_rounds = (
        read_members(tmp_path / "local" / path.stem)[0]["step_count"] / 16 for path in scenarios
    )
    assert dry["max_depth_m"] == 0 and dry["task_count"] < dry_rounds + 10
    assert storm["max_depth_m"] > 0.01 and storm["task_count"] < storm_rounds * 400 / 6
    verify_promise(storm["task_count"] < storm_rounds * 400 / 8, f"task_count is {storm['task_count']}")


def test_real_terrain_in_degrees_is_refused_then_converted(tmp_path, data_directory):
    terrain = data_directory / "boulder_srtm.asc"
    arguments = list_run_arguments([write_scenario(tmp_path, "boulder", terrain=terrain)], tmp_path / "output", *LOCAL)
    assert 'horizontal_unit = "degree"' in run_command(*arguments, expected_exit_code=1).stderr

    compare_local_with_sequential(
        [write_scenario(tmp_path, "boulder", terrain=terrain, horizontal_unit="'degree'")], tmp_path
    )
    summary = json.loads((tmp_path / "local" / "summary.json").read_text())
    assert (summary["cell_width_m"], summary["cell_height_m"]) == pytest.approx((71.0, 92.5), abs=0.1)


def test_progress_is_shown_on_a_terminal(tmp_path):
    scenario = write_scenario(tmp_path, "small", terrain=format_generated_terrain(30, 30))
    controller, terminal = pty.openpty()
    process = start_command(*list_run_arguments([scenario], tmp_path / "output", *LOCAL), stderr=terminal)
    os.close(terminal)
    with open(controller, "rb", buffering=0) as stream:
        assert b"%" in stream.read(4096)
        process.communicate()
    assert process.returncode == 0


def test_interrupt_cancels_the_program_and_leaves_no_summary(tmp_path, cluster):
    scenario = write_scenario(tmp_path, "short", terrain=format_generated_terrain(30, 30))
    cluster.run_command(*list_run_arguments([scenario], tmp_path / "output"))
    scenario = write_scenario(tmp_path, "long", terrain=format_generated_terrain(200, 200), duration_s=500_000)
    process = cluster.start_command(*list_run_arguments([scenario], tmp_path / "output"))
    wait_until(lambda: list_running_fractions(cluster), "the forecast runs")
    process.send_signal(signal.SIGINT)
    assert "interrupted" in finish_command(process, expected_exit_code=1).stderr
    assert [path.name for path in (tmp_path / "output").iterdir() if path.is_file()] == []
    assert cluster.run_json("programs")["programs"] == []


def test_real_ensembles_survive_a_crash_of_the_submitting_site(tmp_path, data_directory, start_cluster):
    scenarios = [
        write_scenario(tmp_path, name, terrain=data_directory / f"{name}.asc", members=8, duration_s=duration_s)
        for name, duration_s in [("hugo_site", 3600), ("bijou_gully", 3600), ("tidal_marsh", 1800)]
    ]
    compare_local_with_sequential(scenarios, tmp_path)

    cluster = start_cluster(16)
    cluster.wait_until_replicated()
    process = cluster.start_command(
        *list_run_arguments(scenarios, tmp_path / "cluster", "--connect", cluster.addresses[0])
    )
    wait_until(
        lambda: any(0.05 < fraction < 0.9 for fraction in list_running_fractions(cluster)), "a forecast is mid-run"
    )
    cluster.kill_site(0)
    assert process.poll() is None
    finish_command(process)

    assert_same_files(tmp_path / "cluster", tmp_path / "local")
    counters = [site["counters"] for site in cluster.get_status()["sites"] if site["address"] != cluster.addresses[0]]
    assert [each["committed_frame_count"] > 0 for each in counters] == [True] * 15
    assert sum(each["migrated_item_count"] for each in counters) > 0


def test_sixty_forecasts_finish_on_thirty_two_sites(tmp_path, start_cluster):
    scenarios = []
    for rank in range(1, 61):
        side = round(320 / rank**0.5)
        storms = f"{{count = 2, radius_m = {2 * side}, speed_m_per_s = 0.5}}"
        terrain = format_generated_terrain(side, side)
        scenarios.append(
            write_scenario(tmp_path, f"forecast-{rank}", terrain=terrain, members=8, seed=rank, storms=storms)
        )
    run_forecasts(scenarios, tmp_path / "sequential", *SEQUENTIAL)
    start_cluster(32).run_command(*list_run_arguments(scenarios, tmp_path / "cluster"))
    assert_same_files(tmp_path / "cluster", tmp_path / "sequential")
