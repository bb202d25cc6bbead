"""Warnings, edges and losses do not depend on where a forecast is split, or on the length of its rounds."""

import json
import struct
from pathlib import Path

import pytest

from test_flood import (
    SEQUENTIAL,
    compare_local_with_sequential,
    read_members,
    run_forecasts,
    write_scenario,
    write_terrain,
)
from test_flood_cycle import ALL_EDGES, read_depths_m, write_basin_scenario
from test_flood_inputs import read_rows


def run_period(directory, name, start_hour, hour_count, **settings):
    defaults = {"members": 1, "start_time": f"2027-01-09T0{start_hour}:00:00Z", "duration_s": 3600 * hour_count}
    scenario = write_scenario(directory, name, tile_size=16, save_state_at=3600 * hour_count, **defaults, **settings)
    compare_local_with_sequential([scenario], directory / name)
    return directory / name / "local"


def write_stage(directory, levels_m):
    rows = (f"2027-01-09T0{hour}:00Z,{level_m}\n" for hour, level_m in enumerate(levels_m))
    (directory / "stage.csv").write_text("timestamp,level_m\n" + "".join(rows))
    return "[{edge = 'west', file = 'stage.csv'}]"


def convert_state(path, format_version):
    """Format 1 has the sections of the header and of the one member, and each later format one more."""
    content, offset = path.read_bytes(), 14
    for _ in range(1 + format_version):
        offset += 16 + struct.unpack_from("<Q", content, offset)[0]
    path.write_bytes(b"flood state %d\n" % format_version + content[14:offset])


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
def test_polder_behind_an_overtopped_levee_is_never_permanent_water(tmp_path, format_version):
    settings = {
        "terrain": write_terrain(
            tmp_path / "a.asc", 30, 10, lambda column, _: 0 if column < 4 else 4 if column == 4 else 3
        ),
        "stage": write_stage(tmp_path, [1, 4.01, 4.5, 4.5]),
        "closed_edges": ALL_EDGES,
        "rain_rows": "0,0",
        "drainage_mm_per_h": 10,
    }
    output = run_period(tmp_path, "0", 0, 1, **settings)
    convert_state(*output.glob("state_*"), format_version)
    for hour in (1, 2):
        output = run_period(tmp_path, str(hour), hour, 1, initial_state=output, **settings)
        assert json.loads((output / "summary.json").read_text())["permanent_water_area_m2"] == 4000
        assert max(int(row["area_m2"]) for row in read_rows(output / "warnings.csv")) == 26_000
    assert read_members(output)[0]["loss_volume_m3"] == pytest.approx(260, rel=1e-3)


def test_edge_behind_a_dune_is_open_until_the_surge_reaches_it(tmp_path):
    def get_elevation_m(column, row):
        return -3 if column < 10 else 2.8 if column < 14 else 2.5 - 0.02 * row + 0.02 * abs(column - 22)

    settings = {
        "terrain": write_terrain(tmp_path / "a.asc", 30, 40, get_elevation_m),
        "stage": write_stage(tmp_path, [0, 0, 2.81, 3, 3]),
        "gauge": "[{name = 'village', point = [225, 15]}]",
        "rain_rows": "0,20",
        "closed_edges": ["east"],
    }
    whole = run_period(tmp_path, "whole", 0, 4, **settings)
    first_m, whole_m = read_depths_m(run_period(tmp_path, "first", 0, 1, **settings)), read_depths_m(whole)
    assert first_m == pytest.approx({key: whole_m[key] for key in first_m}, abs=0.01)
    assert float(read_rows(whole / "gauges.csv")[-1]["level_m"]) == pytest.approx(3, abs=0.01)


def test_short_rounds_have_the_stated_rates(tmp_path):
    """Cells of 5 cm make a round so short that each rate gives under one quantum."""
    (tmp_path / "inflow.csv").write_text("time_s,discharge_m3_per_s\n0,2e-7\n600,2e-7\n")
    settings = {"duration_s": 600, "steps_per_round": 1, "horizontal_unit": "'metre'", "infiltration_mm_per_h": 2.8}
    storms = "{count = 1, radius_m = 2, speed_m_per_s = 0}"
    scenarios = [
        write_basin_scenario(
            tmp_path, "uniform", rain_rows="0,360", inflow="[{edge = 'west', file = 'inflow.csv'}]", **settings
        ),
        write_basin_scenario(tmp_path, "weak", rain_rows="0,4", storms=storms, **settings),
        write_basin_scenario(tmp_path, "strong", rain_rows="0,400", storms=storms, **settings),
    ]
    terrain = tmp_path / "basin.asc"
    terrain.write_text(terrain.read_text().replace("cellsize 10", "cellsize 0.05"))
    run_forecasts(scenarios, tmp_path / "output", *SEQUENTIAL)
    uniform, weak, strong = (read_members(tmp_path / "output" / path.stem)[0] for path in scenarios)
    assert uniform["loss_volume_m3"] == pytest.approx(4 * 0.0028 / 6, rel=0.05)
    assert uniform["inflow_volume_m3"] == pytest.approx(600 * 2e-7, rel=0.05)
    assert 100 * weak["rain_volume_m3"] == pytest.approx(strong["rain_volume_m3"], rel=0.05)


def test_initial_depth_counts_as_a_peak(tmp_path):
    level = write_terrain(tmp_path / "level.asc", 40, 40, lambda column, row: 101 if column == row == 16 else 100)
    gauge = "[{name = 'a', point = [165, 235], warning_depths_m = [0.99]}]"
    scenario = write_basin_scenario(tmp_path, "basin", initial_water_level=Path(level), gauge=gauge, duration_s=300)
    assert compare_local_with_sequential([scenario], tmp_path)[0]["max_depth_m"] == 1
    assert read_rows(tmp_path / "local" / "warnings.csv")[0]["gauge"] == "a"
