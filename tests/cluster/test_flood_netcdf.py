"""neap-flood takes positions, times and members from a NetCDF file's coordinate variables and CF attributes."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy
import pytest
from osgeo import gdal

from flood_files import Variables, parse_system, project_point, run_basin, write_level_terrain, write_variables
from test_flood import read_members

HOURS = {"units": "hours since 2027-01-13 00:00"}
REFERENCE = HOURS | {"standard_name": "forecast_reference_time"}
LEAD = {"units": "hours", "standard_name": "forecast_period"}
BOUNDS = {"bounds": "bounds"}
NORTH, EAST, RATE = {"units": "degrees_north"}, {"units": "degrees_east"}, {"units": "mm/h"}
# By hour, y and x. The terrain is in the only cell with rain, which gets 30 mm in the forecast's two hours.
RAIN = numpy.zeros((3, 4, 5))
RAIN[:, 1, 3] = [10, 20, 70]
ENSEMBLE = numpy.stack([RAIN, RAIN / 2])
PLAIN: Variables = {
    "time": ("time", [0, 1, 2], HOURS),
    "y": ("y", [49, 50, 51, 52], NORTH),
    "x": ("x", [6, 7, 8, 9, 10], EAST),
    "rain": ("time y x", RAIN, RATE),
}
UTM = {
    "grid_mapping_name": "transverse_mercator",
    "longitude_of_central_meridian": 9,
    "scale_factor_at_central_meridian": 0.9996,
    "false_easting": 500_000,
}
LAMBERT = {
    "grid_mapping_name": "lambert_conformal_conic",
    "standard_parallel": 55,
    "latitude_of_projection_origin": 40,
    "longitude_of_central_meridian": 0,
}
ROTATED = {
    "grid_mapping_name": "rotated_latitude_longitude",
    "grid_north_pole_latitude": 41,
    "grid_north_pole_longitude": -171,
}


def make_projected_grid(mapping: dict[str, Any], unit: str = "km", system: str = "EPSG:32632") -> Variables:
    x, y = project_point(system)
    unit_m = 1000 if unit == "km" else 1
    return {
        "x": ("x", (x + 1000 * numpy.arange(-3, 2)) / unit_m, {"units": unit}),
        "y": ("y", (y + 1000 * numpy.arange(-1, 3)) / unit_m, {"units": unit}),
        "crs": ("", 0, mapping),
        "rain": ("time y x", RAIN, RATE | ({"grid_mapping": "crs"} if mapping else {})),
    }


def make_time_bounds(times: list[float], method: str = "mean", unit: str = "mm/h") -> Variables:
    return {
        "time": ("time", times, HOURS | BOUNDS),
        "bounds": ("time nv", [[0, 1], [1, 2], [2, 3]], {}),
        "rain": ("time y x", RAIN, {"units": unit, "cell_methods": f"area: mean time: {method} (interval: 1 hr)"}),
    }


VALID_FILES: dict[str, Variables] = {
    "plain": {},
    "x_before_y": {"rain": ("time x y", RAIN.transpose(0, 2, 1), RATE)},
    "time_last": {"rain": ("x y time", RAIN.T, RATE)},
    "decreasing_axes": {
        name: (axes, numpy.flip(values), attributes) for name, (axes, values, attributes) in PLAIN.items()
    },
    "uneven_spacing": {"y": ("y", [49.9, 50, 50.02, 50.04], NORTH), "x": ("x", [8.7, 8.8, 8.9, 9, 12], EAST)},
    "wrapping_longitudes": {"x": ("x", [354, 359, 4, 9, 14], EAST)},
    "cell_bounds": {
        "y": ("y", [48.1, 49.1, 50.1, 51.1], NORTH | BOUNDS),
        "bounds": ("y nv", [[48.1 + index, 49.1 + index] for index in range(4)], {}),
    },
    "metres": make_projected_grid(UTM, "m"),
    "kilometres": make_projected_grid(UTM | {"false_easting": 500}),
    "kilometres_with_false_easting_in_metres": make_projected_grid(UTM),
    "kilometres_with_wkt": make_projected_grid({"crs_wkt": parse_system("EPSG:32632").ExportToWkt()}),
    "proj_string": make_projected_grid({"proj4_params": "+proj=utm +zone=32 +datum=WGS84"}),
    "tangent_cone": make_projected_grid(LAMBERT, "km", "+proj=lcc +lat_1=55 +lat_2=55 +lat_0=40 +datum=WGS84"),
    "small_grid_without_projection": make_projected_grid({}),
    "rotated_pole": make_projected_grid(ROTATED)
    | {
        "x": ("x", [-0.3, -0.2, -0.1, 0, 0.1], {"standard_name": "grid_longitude", "units": "degrees"}),
        "y": ("y", [0.9, 1, 1.1, 1.2], {"standard_name": "grid_latitude", "units": "degrees"}),
    },
    "times_start_bounds": make_time_bounds([0, 1, 2]),
    "times_within_bounds": make_time_bounds([0.5, 1.5, 2.5]),
    "times_end_bounds": make_time_bounds([1, 2, 3]),
    "sums": make_time_bounds([1, 2, 3], "sum", "kg m-2"),
    "sums_of_unequal_intervals": make_time_bounds([0.25, 0.5, 2])
    | {
        "bounds": ("time nv", [[0, 0.25], [0.25, 0.5], [0.5, 2]], {}),
        "rain": ("time y x", 0.3 * RAIN, {"units": "mm"}),
    },
    "running_totals": make_time_bounds([1, 2, 3])
    | {"bounds": ("time nv", [[0, 1], [0, 2], [0, 3]], {}), "rain": ("time y x", RAIN.cumsum(0), {"units": "mm"})},
    "time_zone": {"time": ("time", [0, 60, 120], {"units": "min since 2027-1-12T18:30:00 -5:30"})},
    "lead_times": {
        "time": ("time", [-6], HOURS),
        "step": ("step", [6, 7, 8], {"units": "hours"}),
        "rain": ("time step y x", RAIN[None], RATE),
    },
    "lead_times_with_valid_times": {
        "time": ("", -6, REFERENCE),
        "step": ("step", [6, 7, 8], LEAD),
        "valid_time": ("step", [0, 1, 2], HOURS | {"standard_name": "time"}),
        "rain": ("step y x", RAIN, RATE | {"coordinates": "time valid_time"}),
    },
    "lead_time_bounds": {
        "time": ("", -6, REFERENCE),
        "step": ("step", [7, 8, 9], LEAD | BOUNDS),
        "bounds": ("step nv", [[6, 7], [7, 8], [8, 9]], {}),
        "rain": ("step y x", RAIN, RATE | {"coordinates": "time"}),
    },
    "one_lead_time_of_successive_forecasts": {
        "time": ("time", [-1, 0, 1], REFERENCE),
        "step": ("", 1, LEAD),
        "rain": ("time y x", RAIN, RATE | {"coordinates": "step"}),
    },
    "packed": {"rain": ("time y x", (10 * RAIN - 50).astype("i2"), RATE | {"scale_factor": 0.1, "add_offset": 5.0})},
    "unsigned": {
        "rain": (
            "time y x",
            (2000 * RAIN).astype("i4").astype("i2"),
            RATE | {"scale_factor": 0.0005, "_Unsigned": "true"},
        )
    },
    "daily_rate_at_one_height": {"rain": ("time height y x", 24 * RAIN[:, None], {"units": "mm day-1"})},
}

INVALID_FILES: dict[str, Variables] = {
    "depends on the dimensions time and step": {
        "time": ("time", [0, 12], REFERENCE),
        "step": ("step", [0, 1, 2], LEAD),
        "rain": ("time step y x", ENSEMBLE, RATE),
    },
    "the dimension height of length 2 is not marked": {"rain": ("height time y x", ENSEMBLE, RATE)},
    "the file has no time bounds": {"rain": ("time y x", RAIN, RATE | {"cell_methods": "time: mean"})},
    "declares the maximum over time": make_time_bounds([1, 2, 3], "maximum"),
    "time at index 0 do not contain its value": make_time_bounds([60, 120, 180]),
    "must be Gregorian": {"time": ("time", [0, 1, 2], HOURS | {"calendar": "360_day"})},
    "y must strictly increase or decrease": {"y": ("y", [49, 51, 50, 52], NORTH)},
    "x has a missing value at index 1": {"x": ("x", [6, numpy.nan, 8, 9, 10], EAST)},
    "does not cover row 1, column 1": {"x": ("x", [0, 1, 2, 358, 359], EAST)},
    "grid mapping crs is unknown": make_projected_grid({"grid_mapping_name": "local", "earth_radius": 6.4e6}),
    'the unit "furlong" of the coordinate x': make_projected_grid(UTM, "furlong"),
    "no grid_mapping gives the pole": {"x": ("x", [6, 7, 8, 9, 10], {"standard_name": "grid_longitude"})},
    "the grid has no projection": {"x": ("x", 4e6 * numpy.arange(-2, 3), {}), "y": ("y", 4e6 * numpy.arange(4), {})},
    "00:00:00Z), row 3, column 4: the value is missing": {"rain": ("time y x", RAIN, RATE | {"missing_value": 10.0})},
    "01:00:00Z), row 3, column 4: the value is missing": {
        "rain": ("time y x", numpy.where(RAIN == 20, netCDF4.default_fillvals["f8"], RAIN), RATE)
    },
}
SETTINGS = "start_time = 2027-01-13T00:00:00Z\n[rainfall_grid]\nfile = 'rain.nc'\n"


def run_rainfall(directory: Path, changes: Variables, settings: str = "", exit_code: int = 0) -> dict[str, Any]:
    write_level_terrain(directory / "terrain.tif")
    write_variables(directory / "rain.nc", PLAIN | changes)
    return run_basin(directory, SETTINGS + settings, exit_code=exit_code)


@pytest.mark.parametrize("name", VALID_FILES)
def test_every_layout_gives_the_same_rain(tmp_path: Path, name: str) -> None:
    assert run_rainfall(tmp_path, VALID_FILES[name])["max_depth_m"] == pytest.approx(0.03, abs=1e-4)


@pytest.mark.parametrize("expected_text", INVALID_FILES)
def test_ambiguous_or_inconsistent_file_is_refused(tmp_path: Path, expected_text: str) -> None:
    assert expected_text in run_rainfall(tmp_path, INVALID_FILES[expected_text], exit_code=1)["error"]


def test_scenario_resolves_means_without_bounds(tmp_path: Path) -> None:
    for accumulation, expected_m in [("forward", 0.03), ("interval", 0.09)]:
        report = run_rainfall(
            tmp_path, INVALID_FILES["the file has no time bounds"], f"accumulation = '{accumulation}'"
        )
        assert report["max_depth_m"] == pytest.approx(expected_m, abs=1e-4)


@pytest.mark.parametrize(
    "attributes, settings", [({"standard_name": "realization"}, ""), ({}, "member_dimension = 'k'")]
)
def test_members_may_be_any_dimension(tmp_path: Path, attributes: dict[str, str], settings: str) -> None:
    run_rainfall(tmp_path, {"k": ("k", [0, 1], attributes), "rain": ("x y time k", ENSEMBLE.T, RATE)}, settings)
    volumes_m3 = [member["rain_volume_m3"] for member in read_members(tmp_path / "output")]
    assert volumes_m3 == pytest.approx([1200, 600], rel=1e-3)


@pytest.mark.parametrize("unlimited", ["", "time"])
@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"])
def test_truncated_file_is_refused(tmp_path: Path, file_format: str, unlimited: str) -> None:
    write_level_terrain(tmp_path / "terrain.tif")
    path = tmp_path / "rain.nc"
    write_variables(path, PLAIN | {"time": ("time", numpy.arange(3, dtype="i2"), HOURS)}, file_format, unlimited)
    report = run_basin(tmp_path, SETTINGS)
    assert (report["max_depth_m"], report["warnings"]) == (pytest.approx(0.03, abs=1e-4), [])
    content = path.read_bytes()
    for size in (len(content) - 1, len(content) // 2, 40):
        path.write_bytes(content[:size])
        assert "is truncated" in run_basin(tmp_path, SETTINGS, exit_code=1)["error"]


def test_terrain_without_projection_needs_coordinates_that_clearly_agree(tmp_path: Path) -> None:
    centred: Variables = {"x": ("x", range(-3, 2), {"units": "km"}), "y": ("y", range(-1, 3), {"units": "km"})}
    for changes, origin, cell_size, unit, is_accepted in [
        (VALID_FILES["kilometres"], project_point("EPSG:32632"), 10, "metre", True),
        (VALID_FILES["kilometres"], (9, 50), 0.0001, "degree", True),
        ({"y": ("y", [-60, -20, 20, 60], NORTH), "x": ("x", range(0, 360, 72), EAST)}, (0, 40), 2, "metre", False),
        (make_projected_grid(LAMBERT) | centred, (0, 200), 10, "metre", False),
    ]:
        write_level_terrain(tmp_path / "terrain.tif", "", origin, cell_size)
        write_variables(tmp_path / "rain.nc", PLAIN | changes)
        report = run_basin(tmp_path, f"horizontal_unit = '{unit}'\n{SETTINGS}", exit_code=0 if is_accepted else 1)
        if is_accepted:
            assert report["max_depth_m"] == pytest.approx(0.03, abs=1e-4)
        else:
            assert "the terrain has no projection" in report["error"]


def test_netcdf_terrain_has_the_position_of_its_coordinates(tmp_path: Path) -> None:
    write_variables(tmp_path / "rain.nc", PLAIN)
    terrain = make_projected_grid(UTM)
    del terrain["rain"]
    terrain["elevation"] = ("x y", 100 - RAIN[0].T, {"units": "m", "grid_mapping": "crs"})
    write_variables(tmp_path / "terrain.nc", terrain)
    run_basin(tmp_path, SETTINGS, "terrain.nc")
    output = gdal.Open(str(tmp_path / "output" / "depth_max.tif"))
    x, y = project_point("EPSG:32632")
    assert output.GetGeoTransform() == pytest.approx([x - 3500, 1000, 0, y + 2500, 0, -1000])
    assert divmod(output.ReadAsArray().argmax(), 5) == (2, 3)
    write_variables(tmp_path / "terrain.nc", terrain | {"x": ("x", [497, 498, 499, 501, 503], {"units": "km"})})
    assert "x coordinates are unevenly spaced" in run_basin(tmp_path, SETTINGS, "terrain.nc", exit_code=1)["error"]


@pytest.mark.parametrize(
    "accumulation, last_steps, is_valid",
    [
        ("running", [3, 3, 6], True),
        ("interval", [3, 3, 6, 6], True),
        ("interval", [3, 6, 6], False),
        ("interval", [3, 3, 6], False),
        ("running", [9, 1, 1], False),
        ("interval", [7, *[6] * 12], False),
    ],
)
def test_time_steps_may_increase_but_not_have_a_gap(tmp_path, accumulation, last_steps, is_valid):
    steps = numpy.array([0, *[1] * 8, *last_steps])
    amounts_mm = (steps.cumsum() if accumulation == "running" else steps)[:, None, None] * numpy.ones((4, 5))
    variables = {"time": ("time", steps.cumsum() / 10, HOURS), "rain": ("time y x", amounts_mm, {"units": "mm"})}
    write_variables(tmp_path / "rain.nc", PLAIN | variables)
    write_level_terrain(tmp_path / "terrain.tif")
    settings = (
        f"start_time = 2027-01-13T00:00:00Z\nrainfall_grid = {{file = 'rain.nc', accumulation = '{accumulation}'}}"
    )
    report = run_basin(tmp_path, settings, exit_code=int(not is_valid))
    assert report["max_depth_m"] == pytest.approx(0.02, abs=2e-5) if is_valid else "follows a gap" in report["error"]


@pytest.mark.parametrize("missing_minutes", [[], [2], [7], [7, 8, 9], [7, 9], [23], [24], [27], [45], [72], [114]])
@pytest.mark.parametrize("first_increase", [12, 24])
def test_gap_is_refused_among_steps_of_any_length(tmp_path, missing_minutes, first_increase):
    all_minutes = {*range(1, first_increase), *range(3, 72, 3), *range(6, 121, 6)}
    minutes = sorted(all_minutes - set(missing_minutes))
    time = ("time", minutes, {"units": HOURS["units"].replace("hours", "minutes")})
    variables = {"time": time, "rain": ("time y x", numpy.ones((len(minutes), 4, 5)), {"units": "mm"})}
    write_variables(tmp_path / "rain.nc", PLAIN | variables)
    write_level_terrain(tmp_path / "terrain.tif")
    settings = "start_time = 2027-01-13T00:00:00Z\nrainfall_grid = {file = 'rain.nc', accumulation = 'interval'}"
    is_complete = len(minutes) == len(all_minutes)
    report = run_basin(tmp_path, settings, exit_code=int(not is_complete))
    if is_complete:
        assert report["max_depth_m"] == pytest.approx(len(minutes) / 1000, abs=2e-5)
    else:
        assert "follows a gap" in report["error"]
