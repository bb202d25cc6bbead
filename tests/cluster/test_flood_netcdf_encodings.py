"""neap-flood reads the values, times and positions that netCDF4, xarray and PROJ give, or refuses the file."""

import itertools
import random

import netCDF4
import numpy
import pyproj
import pytest
import xarray
from osgeo import gdal

from commands import run_command
from flood_files import measure_rain_mm, write_variables
from test_flood_netcdf import BOUNDS, LAMBERT, PLAIN, RAIN, RATE, UTM, make_projected_grid, make_time_bounds
from test_flood_rasters import measure_area_m2, run_terrain

EXPECTED_MM = pytest.approx([100], abs=0.02)


def measure_file(directory, changes=None, settings=""):
    if changes is not None:
        write_variables(directory / "rain.nc", PLAIN | changes)
    return measure_rain_mm(directory, f"file = 'rain.nc'\n{settings}", [(9, 50)])


@pytest.mark.parametrize("has_prefill", [False, True])
@pytest.mark.parametrize("data_type", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"])
def test_values_and_missing_values_equal_those_of_netcdf4(tmp_path, data_type, has_prefill):
    generator = random.Random(f"{data_type} {has_prefill}")
    for fill_value, missing_value in itertools.product([None, 7], [None, 8]):
        write_variables(tmp_path / "rain.nc", {name: PLAIN[name] for name in ("time", "y", "x")})
        with netCDF4.Dataset(tmp_path / "rain.nc", "a") as dataset:
            if not has_prefill:
                dataset.set_fill_off()
            rain = dataset.createVariable("rain", data_type, ("time", "y", "x"), fill_value=fill_value)
            stored = [0, 7, 8, 100] + ([] if has_prefill else [1])
            rain[:, :, : len(stored)] = numpy.broadcast_to(stored, (3, 4, len(stored)))
            options = [("scale_factor", 0.25), ("add_offset", 40.0), ("valid_max", numpy.array(99, data_type))]
            rain.setncatts(RATE | dict(generator.sample(options, generator.randrange(4))))
            if missing_value:
                rain.missing_value = numpy.array(missing_value, data_type)
            rates_mm_per_h = rain[0, 1].tolist()
        results = measure_rain_mm(tmp_path, "file = 'rain.nc'", [(longitude, 50) for longitude in range(6, 11)])
        for rate_mm_per_h, result in zip(rates_mm_per_h, results):
            if rate_mm_per_h is None:
                assert "the value is missing" in str(result) or "may be a value or unwritten" in str(result)
            else:
                assert result == pytest.approx(3 * rate_mm_per_h, abs=0.02)


@pytest.mark.parametrize("command", [("nccopy", "-k", "nc4", "-d", "1"), ("nccopy", "-k", "cdf5")])
def test_copied_file_gives_the_same_rain(tmp_path, command):
    write_variables(tmp_path / "source.nc", PLAIN, "NETCDF3_CLASSIC")
    run_command(*command, tmp_path / "source.nc", tmp_path / "rain.nc")
    assert measure_file(tmp_path) == EXPECTED_MM


@pytest.mark.filterwarnings("ignore:Variable 'time' has datetime type")
def test_default_time_bounds_of_xarray_are_read_in_their_own_units(tmp_path):
    edges = numpy.datetime64("2027-01-13T00:00", "ns") + numpy.arange(4) * numpy.timedelta64(2, "h")
    dataset = xarray.Dataset(
        {
            "rain": (("time", "y", "x"), RAIN, {"units": "mm"}),
            "bounds": (("time", "nv"), numpy.c_[edges[:-1], edges[1:]]),
        },
        {"time": ("time", edges[1:], BOUNDS), "y": PLAIN["y"], "x": PLAIN["x"]},
    )
    dataset.to_netcdf(tmp_path / "rain.nc", engine="netcdf4")
    assert measure_file(tmp_path) == pytest.approx([30], abs=0.02)


def test_cell_bounds_are_read_in_their_own_unit(tmp_path):
    grid = make_projected_grid(UTM)
    _, x_km, attributes = grid["x"]
    bounds_m = 1000 * numpy.c_[x_km - 0.5, x_km + 0.5]
    changes = {"x": ("x", x_km, attributes | BOUNDS), "bounds": ("x nv", bounds_m, {"units": "m"})}
    assert measure_file(tmp_path, grid | changes) == EXPECTED_MM


@pytest.mark.parametrize(
    "projection",
    [
        "aea +lat_0=30 +lat_1=40 +lat_2=60",
        "aeqd +lat_0=30",
        "cea +lat_ts=30",
        "geos +h=35785831 +sweep=x",
        "geos +h=35785831 +sweep=y",
        "laea +lat_0=30",
        "lcc +lat_0=30 +lat_1=40 +lat_2=60",
        "merc +lat_ts=30",
        "ortho +lat_0=30",
        "sinu",
        "stere +lat_0=90 +lat_ts=60",
        "stere +lat_0=90 +k=0.9",
        "stere +lat_0=-90 +lat_ts=-60",
        "stere +lat_0=30 +k=0.9",
        "tmerc +lat_0=30 +k=0.9",
    ],
)
def test_grid_mapping_has_the_positions_of_proj(tmp_path, projection):
    system = f"+proj={projection} +lon_0=-12 +x_0=70000 +y_0=-90000 +datum=WGS84"
    mapping = pyproj.CRS(system).to_cf()
    del mapping["crs_wkt"]
    (meridian_name,) = (name for name, value in mapping.items() if value == -12)
    incomplete = {name: value for name, value in mapping.items() if name != meridian_name}
    renamed = incomplete | {"longitude_of_projection_origin": -12}
    if "sweep_angle_axis" in renamed:
        renamed["fixed_angle_axis"] = "x" if renamed.pop("sweep_angle_axis") == "y" else "y"
    for attributes in (mapping, renamed):
        grid = make_projected_grid(attributes, "m", system)
        # The south polar projection enlarges the terrain beyond a cell of 1 km.
        for name, index in [("x", 3), ("y", 1)] if "-90" in projection else []:
            grid[name] = (name, 9 * grid[name][1] - 8 * grid[name][1][index], grid[name][2])
        assert measure_file(tmp_path, grid) == EXPECTED_MM
    assert "longitude" in str(measure_file(tmp_path, make_projected_grid(incomplete, "m", system)))


def make_rain(**attributes):
    return {"rain": ("time y x", RAIN, RATE | attributes)}


def make_epoch(text):
    return {"time": ("time", [0, 1, 2], {"units": f"hours since {text}"})}


@pytest.mark.parametrize(
    "changes, expected_text",
    [
        (make_epoch("2027-01-13 0100"), "must be a Gregorian date"),
        (make_epoch("2027-01-13 +01:00"), "must be a Gregorian date"),
        (make_epoch("2027-01-13 18:00 +18:00"), "must be a Gregorian date"),
        (make_rain(scale_factor="half"), 'scale_factor of rain is "half"'),
        (make_rain(missing_value="none"), 'missing_value of rain is "none"'),
        (make_rain(add_offset=[1.0, 2.0]), "add_offset of rain has 2 values"),
        (make_rain(GRIB_stepType="avg"), "the file has no time bounds"),
        (make_rain(GRIB_stepType="max"), "declares the max over time"),
        (make_projected_grid(LAMBERT | {"earth_radius": 6371.229}), "state them in metres"),
        (
            make_time_bounds([1, 2, 3]) | {"bounds": ("time nv", [[0, 1], [1, 2], [2, 3]], {"units": "days"})},
            "do not match",
        ),
    ],
)
def test_ambiguous_attribute_is_refused(tmp_path, changes, expected_text):
    assert expected_text in str(measure_file(tmp_path, changes))


def test_scale_factor_may_be_text(tmp_path):
    assert measure_file(tmp_path, make_rain(scale_factor="0.5")) == pytest.approx([50], abs=0.02)


def test_missing_repeated_or_short_member_is_refused(tmp_path):
    for number in range(3):
        write_variables(
            tmp_path / f"{number}.nc", PLAIN | make_rain(coordinates="number") | {"number": ("", number, {})}
        )
    write_variables(tmp_path / "short.nc", PLAIN | make_epoch("2027-01-12 23:00"))
    assert measure_rain_mm(tmp_path, "file = ['0.nc', '1.nc']", [(9, 50)]) == EXPECTED_MM
    for name, expected_text in [("2", "none in between"), ("0", "repeats a member"), ("short", "it lacks times")]:
        assert expected_text in str(measure_rain_mm(tmp_path, f"file = ['0.nc', '{name}.nc']", [(9, 50)]))


def make_terrain(unit="m", **attributes):
    axes = {name: (name, 1_000_005 + 10 * numpy.arange(10), {"units": unit}) for name in "xy"}
    return axes | {"z": ("y x", numpy.zeros((10, 10)), attributes)}


@pytest.mark.parametrize("mapping", [{}, {"grid_mapping": "crs"}])
def test_terrain_in_feet_keeps_its_coordinates(tmp_path, mapping):
    write_variables(tmp_path / "terrain.nc", make_terrain("ft", **mapping) | {"crs": ("", 0, UTM)})
    assert "set vertical_unit" in run_terrain(tmp_path, "terrain.nc", 1)["error"]
    write_variables(tmp_path / "terrain.nc", make_terrain("ft", units="ft", **mapping) | {"crs": ("", 0, UTM)})
    assert measure_area_m2(tmp_path, "terrain.nc") == pytest.approx(30.48**2, rel=1e-3)
    assert gdal.Open(str(tmp_path / "output" / "depth_max.tif")).GetGeoTransform()[:2] == pytest.approx((1e6, 10))


def test_terrain_of_depths_or_several_times_is_refused(tmp_path):
    for variables, expected_text in [
        (make_terrain(positive="down"), "declared as depths"),
        (make_terrain() | {"z": ("time y x", numpy.zeros((2, 10, 10)), {})}, "has 2 grids"),
    ]:
        write_variables(tmp_path / "terrain.nc", variables)
        assert expected_text in run_terrain(tmp_path, "terrain.nc", 1)["error"]
