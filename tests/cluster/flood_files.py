"""Writes input files for neap-flood, and measures the rain that it reads from them."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import netCDF4
import numpy
from osgeo import gdal, osr

from commands import run_command
from test_flood import SEQUENTIAL, list_run_arguments

gdal.UseExceptions()

# Maps a name to the variable's space-separated dimensions, its values and its attributes.
Variables = dict[str, tuple[str, Any, dict[str, Any]]]


def write_variables(path: Path, variables: Variables, file_format: str = "NETCDF4", unlimited: str = "") -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        for name, (dimensions, values, attributes) in variables.items():
            array = numpy.asarray(values, dtype=getattr(values, "dtype", float))
            for dimension, length in zip(dimensions.split(), array.shape):
                if dimension not in dataset.dimensions:
                    dataset.createDimension(dimension, None if dimension == unlimited else length)
            variable = dataset.createVariable(name, array.dtype, dimensions.split())
            variable[...] = array
            variable.setncatts(attributes)


def parse_system(text: str) -> osr.SpatialReference:
    system = osr.SpatialReference()
    system.SetFromUserInput(text)
    system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return system


def project_point(system: str, longitude: float = 9, latitude: float = 50) -> tuple[float, float]:
    transformation = osr.CoordinateTransformation(parse_system("EPSG:4326"), parse_system(system))
    x, y, _ = transformation.TransformPoint(longitude, latitude)
    return x, y


def unproject_point(system: str, x: float, y: float) -> tuple[float, float]:
    transformation = osr.CoordinateTransformation(parse_system(system), parse_system("EPSG:4326"))
    longitude, latitude, _ = transformation.TransformPoint(x, y)
    return longitude, latitude


def write_level_terrain(
    path: Path,
    system: str = "EPSG:32632",
    origin: tuple[float, float] | None = None,
    cell_size: float = 10,
    driver: str = "GTiff",
) -> None:
    """Writes 20 x 20 cells at an elevation of 100 m, by default at 9 E, 50 N."""
    x, y = origin or project_point(system)
    source = gdal.GetDriverByName("MEM").Create("", 20, 20, 1, gdal.GDT_Float32)
    source.SetGeoTransform([x, cell_size, 0, y, 0, -cell_size])
    source.SetProjection(system and parse_system(system).ExportToWkt())
    source.GetRasterBand(1).Fill(100)
    # netCDF4 changes the process's default format, possibly to one that GDAL cannot read back.
    gdal.Translate(str(path), source, format=driver, creationOptions=["FORMAT=NC2"] if driver == "netCDF" else [])


def run_basin(directory: Path, settings: str, terrain: str = "terrain.tif", exit_code: int = 0) -> dict[str, Any]:
    """Returns the --json report of a forecast of two hours with closed edges."""
    scenario = directory / "basin.toml"
    edges = ["north", "south", "east", "west"]
    scenario.write_text(f"terrain = '{terrain}'\nduration_s = 7200\nclosed_edges = {edges}\n{settings}")
    result = run_command(
        *list_run_arguments([scenario], directory / "output", *SEQUENTIAL), expected_exit_code=exit_code
    )
    assert "HDF5-DIAG" not in result.stderr, result.stderr
    return json.loads(result.stdout)["forecasts"][0]


def measure_rain_mm(directory: Path, grid_settings: str, points: Iterable[tuple[float, float]]) -> list[float | str]:
    """Returns, for each longitude and latitude, the rain of four hours from 2027-01-13T00:00Z, or the error."""
    scenarios = []
    for index, (longitude, latitude) in enumerate(points):
        origin = ((longitude + 180) % 360 - 180, latitude)
        write_level_terrain(directory / f"{index}.tif", "EPSG:4326", origin, 1e-4)
        scenarios.append(directory / f"{index}.toml")
        scenarios[-1].write_text(
            f"terrain = '{index}.tif'\nduration_s = 14400\nstart_time = 2027-01-13T00:00:00Z\n"
            f"closed_edges = ['north', 'south', 'east', 'west']\n[rainfall_grid]\n{grid_settings}"
        )
    output = run_command(
        *list_run_arguments(scenarios, directory / "output", *SEQUENTIAL), expected_exit_code=None
    ).stdout
    return [report.get("error") or 1000 * report["max_depth_m"] for report in json.loads(output)["forecasts"]]
