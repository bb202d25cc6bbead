"""Restarting totals, rounded times and undeclared fill values are read as they were meant, or refused."""

import json

import numpy
import pytest
from osgeo import gdal

from flood_files import measure_rain_mm, parse_system, run_basin, write_variables
from test_flood import read_members
from test_flood_grib import REGULAR, encode_message
from test_flood_netcdf import EAST, HOURS, LEAD, NORTH, RATE, REFERENCE
from test_flood_results import read_raster

START_UNIX_S = 1_799_798_400  # 2027-01-13T00:00Z
RUNNING = "accumulation = 'running'"
# Each is a reference time, a lead time and a total. The four hours have 0, 12, 15 and 9 mm.
RUNS = {
    "restart": ([(0, 0, 0), (0, 1, 0), (0, 2, 12), (2, 1, 15), (2, 2, 24)], 36),
    "restart_below_the_total": ([(0, 0, 0), (0, 1, 0), (0, 2, 12), (0, 3, 27), (3, 1, 9)], 36),
    "one_run": ([(0, 0, 0), (0, 1, 0), (0, 2, 12), (0, 3, 27), (0, 4, 36)], 36),
    "no_lead_times": ([(0, 0, 0), (1, 0, 0), (2, 0, 12), (3, 0, 27), (4, 0, 36)], 36),
    "overlap": ([(0, 0, 0), (0, 1, 0), (0, 2, 12), (1, 2, 27), (1, 3, 36)], "restarts at its reference time"),
    "gap": ([(0, 0, 0), (0, 1, 0), (2, 0, 0), (2, 1, 15), (2, 2, 24)], "restarts at its reference time"),
    "run_for_each_time": ([(0, 0, 0), (0.5, 0.5, 0), (1, 1, 12), (2, 1, 27), (3, 1, 36)], "reference time of its own"),
}


def assert_rain(actual, expected):
    if isinstance(expected, str):
        assert expected in str(actual)
    else:
        assert actual == pytest.approx(expected, abs=0.01)


def write_rain(path, values, attributes, time_variables):
    rain = numpy.asarray(values, float)[:, None, None] * numpy.ones((2, 2))
    coordinates = {"coordinates": " ".join(name for name in time_variables if name != "bounds")}
    grid = {"y": ("y", [49.5, 50.5], NORTH), "x": ("x", [8.5, 9.5], EAST)}
    write_variables(path, time_variables | grid | {"rain": ("t y x", rain, attributes | coordinates)})


@pytest.mark.parametrize("name", RUNS)
def test_grib_running_total_restarts_at_each_reference_time(tmp_path, name):
    fields, expected = RUNS[name]
    with open(tmp_path / "rain.grib", "wb") as file:
        for reference_h, lead_h, total_mm in fields:
            keys = {"dataTime": int(100 * (reference_h // 1) + 60 * (reference_h % 1))}
            keys |= {"timeRangeIndicator": 0, "unitOfTimeRange": 0, "P1": int(60 * lead_h), "P2": 0}
            file.write(encode_message(1, keys, REGULAR, numpy.array([total_mm])))
    assert_rain(measure_rain_mm(tmp_path, f"file = 'rain.grib'\n{RUNNING}", [(9, 50)])[0], expected)


@pytest.mark.parametrize("coordinates", ["reference lead", "time reference", "time lead"])
@pytest.mark.parametrize("name", RUNS)
def test_netcdf_running_total_restarts_at_each_reference_time(tmp_path, coordinates, name):
    fields, expected = RUNS[name]
    references_h, leads_h, totals_mm = numpy.array(fields, float).T
    variables = {
        "time": ("t", references_h + leads_h, HOURS | {"standard_name": "time"}),
        "reference": ("t", references_h, REFERENCE),
        "lead": ("t", leads_h, LEAD),
    }
    write_rain(tmp_path / "rain.nc", totals_mm, {"units": "mm"}, {key: variables[key] for key in coordinates.split()})
    assert_rain(measure_rain_mm(tmp_path, f"file = 'rain.nc'\n{RUNNING}", [(9, 50)])[0], expected)


ENCODINGS = {
    "unix_seconds": ("seconds since 1970-01-01", 1, 0),
    "hours_since_1900": ("hours since 1900-01-01", 3600, 2_208_988_800),
    "days_since_1900": ("days since 1900-01-01", 86400, 2_208_988_800),
    "days_since_2020": ("days since 2020-01-01", 86400, -1_577_836_800),
}


@pytest.mark.parametrize("form", ["float32", "widened", "bounds"])
@pytest.mark.parametrize(
    "encoding, step_s, is_readable",
    [
        ("unix_seconds", 300, True),
        ("unix_seconds", 3600, True),
        ("unix_seconds", 200, False),
        ("hours_since_1900", 900, True),
        ("hours_since_1900", 600, False),
        ("days_since_1900", 1800, True),
        ("days_since_1900", 400, False),
        ("days_since_2020", 300, True),
    ],
)
def test_float32_times_give_each_interval_its_length(tmp_path, encoding, step_s, is_readable, form):
    """Each of two steps has 10 mm."""
    units, unit_s, shift_s = ENCODINGS[encoding]
    times = ((START_UNIX_S + shift_s + numpy.arange(0, 14401, step_s)) / unit_s).astype("float32")
    rates = numpy.zeros(len(times))
    rates[[1, 3]] = 10 * 3600 / step_s
    variables = {"time": ("t", times.astype(float) if form == "widened" else times, {"units": units})}
    if form == "bounds":
        rates = rates[:-1]
        variables["time"] = ("t", times[1:], {"units": units, "bounds": "bounds"})
        variables["bounds"] = ("t side", numpy.stack([times[:-1], times[1:]], axis=1), {})
    write_rain(tmp_path / "rain.nc", rates, RATE, variables)
    assert_rain(measure_rain_mm(tmp_path, "file = 'rain.nc'", [(9, 50)])[0], 20 if is_readable else "float32")


def test_packed_times_give_each_interval_its_length(tmp_path):
    scale = 4 / 1000
    times = numpy.round(numpy.arange(0, 4.01, 1 / 12) / scale).astype("int16")
    write_rain(
        tmp_path / "rain.nc", 120 * (times == times[1]), RATE, {"time": ("t", times, HOURS | {"scale_factor": scale})}
    )
    assert_rain(measure_rain_mm(tmp_path, "file = 'rain.nc'", [(9, 50)])[0], 10)


def write_elevations(path, elevations_m):
    dataset = gdal.GetDriverByName("GTiff").Create(str(path), *elevations_m.shape[::-1], 1, gdal.GDT_Float32)
    dataset.SetGeoTransform([500_000, 10, 0, 5_600_000, 0, -10])
    dataset.SetSpatialRef(parse_system("EPSG:32631"))
    dataset.GetRasterBand(1).WriteArray(elevations_m)


def run_rain(directory, terrain, settings="", exit_code=0):
    (directory / "rain.csv").write_text("time_s,rain_mm_per_h\n0,30\n7200,0\n")
    return run_basin(directory, f"rainfall = 'rain.csv'\n{settings}", terrain, exit_code)


ROWS, COLUMNS = numpy.mgrid[:40, :40]
VALLEY_M = 0.08 * abs(COLUMNS - 20) - 0.05 * ROWS


@pytest.mark.parametrize("altitude_m", [120, 5, -4])
def test_zeros_outside_a_cutline_are_refused_until_they_are_declared(tmp_path, altitude_m):
    write_elevations(tmp_path / "source.tif", altitude_m + VALLEY_M)
    ring = [[500_000 + x, 5_600_000 - y] for x, y in [(80, 0), (330, 40), (300, 350), (50, 300), (80, 0)]]
    outline = {"type": "Polygon", "crs": {"type": "name", "properties": {"name": "EPSG:32631"}}, "coordinates": [ring]}
    (tmp_path / "outline.json").write_text(json.dumps(outline))
    for name, nodata in [("declared.tif", -9999), ("clipped.tif", None)]:
        source = str(tmp_path / "source.tif")
        gdal.Warp(str(tmp_path / name), source, cutlineDSName=str(tmp_path / "outline.json"), dstNodata=nodata)
    run_rain(tmp_path, "declared.tif")
    expected = read_raster(tmp_path / "output/depth_max.tif").tolist()
    error = run_rain(tmp_path, "clipped.tif", exit_code=1)["error"]
    run_rain(tmp_path, "clipped.tif", error.split("`")[1])
    assert read_raster(tmp_path / "output/depth_max.tif").tolist() == expected
    run_rain(tmp_path, "clipped.tif", error.split("`")[3])
    assert read_members(tmp_path / "output")[0]["rain_volume_m3"] == pytest.approx(0.06 * 400**2, rel=1e-3)


@pytest.mark.parametrize("value", [0, -99, -99.9, 255, 999])
@pytest.mark.parametrize("cells", [numpy.s_[:, :3], numpy.s_[10:14, 3:7]], ids=["border", "hole"])
def test_undeclared_fill_value_is_refused(tmp_path, value, cells):
    elevations_m = 120 + VALLEY_M
    elevations_m[cells] = value
    write_elevations(tmp_path / "terrain.tif", elevations_m)
    assert f"`terrain_nodata = [{value}]`" in run_rain(tmp_path, "terrain.tif", exit_code=1)["error"]
    run_rain(tmp_path, "terrain.tif", f"terrain_nodata = [{value}]\naccept_voids = true")
    assert (read_raster(tmp_path / "output/depth_max.tif") == -9999).sum() == elevations_m[cells].size


@pytest.mark.parametrize("rise_per_cell_m", [0.05, 1, 8])
def test_sea_at_elevation_zero_is_terrain(tmp_path, rise_per_cell_m):
    distances = numpy.maximum(30 - ROWS + 3 * numpy.sin(COLUMNS / 4), 0)
    write_elevations(tmp_path / "terrain.tif", numpy.round(rise_per_cell_m * distances))
    run_rain(tmp_path, "terrain.tif")
