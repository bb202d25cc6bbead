"""One forecast continues from another: saved states, initial levels, losses, and a series for each member."""

import json
import re
from pathlib import Path

import numpy
import pytest

from commands import NEAP_FLOOD, run_command
from test_flood import (
    LOCAL,
    SEQUENTIAL,
    assert_same_files,
    compare_local_with_sequential,
    format_generated_terrain,
    list_run_arguments,
    read_members,
    run_forecasts,
    write_scenario,
    write_shaft_scenario,
    write_terrain,
)
from test_flood_inputs import read_rows
from test_flood_results import read_raster

ALL_EDGES = '["west", "east", "north", "south"]'


def write_period_scenario(directory, name, start_hour, hour_count, **settings):
    """Rain, a river and a tide on generated hills, for a part of the same four hours."""
    rows = zip(range(5), [40, 90, 10, 0, 0], [5, 40, 60, 20, 5], [0.5, 1.5, 2, 1.5, 0.5])
    (directory / "series.csv").write_text(
        "timestamp,rain_mm_per_h,discharge_m3_per_s,level_m\n"
        + "".join("2027-01-09T0{}:00Z,{},{},{}\n".format(*row) for row in rows)
    )
    defaults = {
        "terrain": "{columns = 100, rows = 75, cell_size_m = 20, seed = 1}",
        "rainfall": Path("series.csv"),
        "start_time": f"2027-01-09T0{start_hour}:00:00Z",
        "duration_s": 3600 * hour_count,
        "members": 2,
        "infiltration_mm_per_h": 5,
        "inflow": "[{line = [[900, 1490], [1000, 1490]], file = 'series.csv'}]",
        "stage": "[{edge = 'south', file = 'series.csv'}]",
        "gauge": "[{name = 'valley', line = [[1500, 1100], [850, 1100]]}]",
        "river_outlets": [],
        "tile_size": 40,
    }
    return write_scenario(directory, name, **(defaults | settings))


def write_basin_scenario(directory, name, **settings):
    """A level basin of 40 by 40 cells, or 160,000 square metres, at an elevation of 100 m."""
    terrain = write_terrain(directory / "basin.asc", 40, 40, lambda *_: 100)
    defaults = {"rain_rows": "0,0", "closed_edges": ALL_EDGES, "members": 1, "duration_s": 3600, "tile_size": 16}
    return write_scenario(directory, name, terrain=terrain, **(defaults | settings))


def run_invalid_scenario(scenario):
    arguments = list_run_arguments([scenario], scenario.parent / "invalid", *SEQUENTIAL)
    return run_command(*arguments, expected_exit_code=1).stderr


def read_depths_m(output_directory):
    rows = read_rows(output_directory / "gauges.csv")
    return {(row["member"], row["timestamp"]): float(row["depth_m"]) for row in rows}


def test_split_forecast_agrees_with_an_unsplit_one(tmp_path, cluster):
    run_forecasts([write_period_scenario(tmp_path, "whole", 0, 4)], tmp_path / "whole", *SEQUENTIAL)
    first = write_period_scenario(tmp_path, "first", 0, 3, save_state_at="2027-01-09T03:00:00+01:00")
    second = write_period_scenario(tmp_path, "second", 2, 2, initial_state=Path("first"), tile_size=70)
    for scenario in (first, second):
        cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach")
        cluster.run_command(NEAP_FLOOD, "collect", scenario.stem, "--output-dir", tmp_path / scenario.stem)
        [report] = run_forecasts([scenario], tmp_path / "expected" / scenario.stem, *SEQUENTIAL)
        assert_same_files(tmp_path / scenario.stem, tmp_path / "expected" / scenario.stem)
        assert report["volume_error"] == 0

    expected_m, actual_m = read_depths_m(tmp_path / "whole"), read_depths_m(tmp_path / "second")
    assert min(actual_m.values()) > 0.2
    assert actual_m == pytest.approx({key: expected_m[key] for key in actual_m}, abs=0.01)
    whole_m, first_m, second_m = (
        read_raster(tmp_path / name / "depth_max.tif") for name in ("whole", "first", "second")
    )
    numpy.testing.assert_allclose(numpy.maximum(first_m, second_m), whole_m, atol=0.01)


@pytest.mark.parametrize("column_count, tile_size", [(150, 16), (900, 1664)])
def test_state_holds_all_water_of_inactive_tiles_and_wide_patches(tmp_path, column_count, tile_size):
    settings = {"terrain": format_generated_terrain(column_count, 70), "tile_size": tile_size, "steps_per_round": 4}
    for name, rain_rows in [("film", "0,10\n100,0"), ("flood", "0,300\n100,0")]:
        first = write_scenario(
            tmp_path, name, rain_rows, start_time="2027-01-09T00:00:00", duration_s=600, save_state_at=600, **settings
        )
        compare_local_with_sequential([first], tmp_path / name)
        state = Path(name, "local", "state_20270109T001000.bin")
        second = write_scenario(
            tmp_path, "next", "0,0", start_time="2027-01-09T00:10:00", duration_s=300, initial_state=state, **settings
        )
        compare_local_with_sequential([second], tmp_path / "next")
        stored_m3 = [member["stored_volume_m3"] for member in read_members(tmp_path / name / "local")]
        assert [member["initial_volume_m3"] for member in read_members(tmp_path / "next" / "local")] == stored_m3
        assert len(set(stored_m3)) == 3


def test_state_of_a_restarted_member_is_that_of_its_last_attempt(tmp_path):
    scenario = write_shaft_scenario(tmp_path, 30)
    scenarios = [tmp_path / f"shaft-{time_s}.toml" for time_s in range(20, 200, 30)]
    for path in scenarios:
        path.write_text(f"{scenario.read_text()}\nstart_time = 2027-01-09T00:00:00Z\nsave_state_at = {path.stem[6:]}")
    compare_local_with_sequential(scenarios, tmp_path)
    assert sum(read_members(tmp_path / "local" / path.stem)[0]["restart_count"] > 0 for path in scenarios) > 3


def test_nights_share_an_output_directory_that_keeps_two_states(tmp_path):
    for hour in (0, 1, 2, 2):
        start = {"initial_state": Path("output")} if hour else {}
        scenario = write_period_scenario(tmp_path, "night", hour, 1, save_state_at=3600, **start)
        run_forecasts([scenario], tmp_path / "output", *LOCAL)
    names = sorted(path.name for path in tmp_path.glob("output/state_*"))
    assert names == ["state_20270109T020000Z.bin", "state_20270109T030000Z.bin"]
    assert json.loads((tmp_path / "output" / "summary.json").read_text())["state"] == names[1]


def test_state_of_another_time_grid_or_ensemble_is_refused(tmp_path):
    run_forecasts([write_period_scenario(tmp_path, "first", 0, 1, save_state_at=3600)], tmp_path / "first", *SEQUENTIAL)
    state = tmp_path / "first" / "state_20270109T010000Z.bin"
    content = state.read_bytes()
    (tmp_path / "truncated").write_bytes(content[:-1])
    (tmp_path / "flipped").write_bytes(content[:999] + bytes([content[999] ^ 1]) + content[1000:])
    for settings, expected_error in [
        ({"start_time": "2027-01-09T02:00:00Z"}, "its time is 2027-01-09T01:00:00Z, but the forecast starts at"),
        ({"start_time": "2027-01-09T02:00:00Z", "initial_state": Path("first")}, "state_20270109T020000Z.bin: No such"),
        ({"terrain": "{columns = 101, rows = 75, cell_size_m = 20}"}, "its grid has 100 x 75 cells"),
        ({"terrain": "{columns = 100, rows = 75, cell_size_m = 20, seed = 2}"}, "other elevations"),
        ({"members": 3}, "a multiple of the initial state's 2 members"),
        ({"initial_state": Path("truncated")}, "the file is truncated"),
        ({"initial_state": Path("flipped")}, "the file is damaged"),
        ({"initial_state": Path("series.csv")}, "it is not a state"),
        ({"save_state_at": 3601}, "save_state_at must be 1 to 3600 seconds"),
    ]:
        scenario = write_period_scenario(tmp_path, "second", 1, 1, **({"initial_state": state} | settings))
        assert expected_error in run_invalid_scenario(scenario)


def test_water_level_raster_starts_a_lake_at_rest(tmp_path):
    terrain = write_terrain(tmp_path / "lakes.asc", 40, 40, lambda column, _: 103 if column == 20 else 100)
    levels = write_terrain(tmp_path / "levels.asc", 40, 40, lambda column, _: 101.5 if column <= 20 else -9999)
    settings = {"terrain": terrain, "closed_edges": ALL_EDGES, "tile_size": 16}
    scenario = write_scenario(tmp_path, "lake", "0,0", initial_water_level=levels, **settings)
    compare_local_with_sequential([scenario], tmp_path)
    assert read_raster(tmp_path / "local" / "depth_max.tif").tolist() == [[1.5] * 20 + [0] * 20] * 40

    for column_count, level_m, expected_error in [
        (40, 1.5, "not depths"),
        (40, 999, "at most 200 m"),
        (41, 101, "41 x"),
    ]:
        write_terrain(levels, column_count, 40, lambda *_, level_m=level_m: level_m)
        assert expected_error in run_invalid_scenario(scenario)


def test_losses_remove_their_rates_from_rain_and_standing_water(tmp_path):
    drains = write_terrain(tmp_path / "drains.asc", 40, 40, lambda column, _: 40 if column < 10 else 0)
    levels = write_terrain(tmp_path / "levels.asc", 40, 40, lambda *_: 100.5)
    cases = {
        "absorbed": (10, {"rain_rows": "0,10", "infiltration_mm_per_h": 12}),
        "excess": (20, {"rain_rows": "0,50", "infiltration_mm_per_h": 12, "drainage_mm_per_h": 8}),
        "pond": (15, {"initial_water_level": levels, "infiltration_mm_per_h": 5, "drainage_mm_per_h": drains}),
        "emptied": (499, {"initial_water_level": levels, "drainage_mm_per_h": 900}),
    }
    compare_local_with_sequential([write_basin_scenario(tmp_path, name, **cases[name][1]) for name in cases], tmp_path)
    for name, (expected_mm, _) in cases.items():
        [member] = read_members(tmp_path / "local" / name)
        assert member["loss_volume_m3"] / 160 == pytest.approx(expected_mm, rel=1e-3), name

    for value, expected_text in [(-1, "-1"), (-9999, "NODATA")]:
        write_terrain(drains, 40, 40, lambda *_, value=value: value)
        assert re.search(
            f"drains.asc: the value at .* is {expected_text},", run_invalid_scenario(tmp_path / "pond.toml")
        )


def test_each_member_has_its_own_river_and_tide(tmp_path):
    for index in range(3):
        rows = "".join(f"{time_s},{index + 1},{100.5 + index}\n" for time_s in (0, 3600))
        (tmp_path / f"{index}.csv").write_text("time_s,discharge_m3_per_s,level_m\n" + rows)
    files = ["0.csv", "1.csv", "2.csv"]
    river = write_basin_scenario(tmp_path, "river", members=6, inflow=f"[{{point = [205, 205], file = {files}}}]")
    # Only the highest tide is above the dike.
    terrain = write_terrain(tmp_path / "dike.asc", 40, 40, lambda column, _: 102 if column == 20 else 100)
    stage = f"[{{edge = 'west', file = {files}}}]"
    tide = write_scenario(tmp_path, "tide", "0,0", terrain=terrain, closed_edges=ALL_EDGES, stage=stage, tile_size=16)
    compare_local_with_sequential([river, tide], tmp_path)
    inflows_m3 = [member["inflow_volume_m3"] for member in read_members(tmp_path / "local" / "river")]
    assert inflows_m3 == pytest.approx([3600, 7200, 10800] * 2)
    members = read_members(tmp_path / "local" / "tide")
    assert [member["max_depth_m"] for member in members] == [0.5, 1.5, 2.5]
    assert [member["stored_volume_m3"] / 4000 for member in members] == [20 * 0.5, 20 * 1.5, 39 * 2.5 + 0.5]

    river.write_text(river.read_text().replace("members = 6", "members = 4"))
    assert "a multiple of an inflow's 3 members" in run_invalid_scenario(river)
