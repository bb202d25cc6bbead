"""Each supported raster format gives its elevations in their declared unit, and is refused if it is truncated."""

import json
import struct
import zipfile

import netCDF4
import numpy
import pytest
from osgeo import gdal

from flood_files import parse_system, project_point, run_basin, write_level_terrain
from test_flood_rasters import run_terrain

ELEVATIONS = numpy.random.default_rng(1).integers(1, 200, (121, 121))
# The file to open, and the one with the values if that is another.
FORMATS = {
    "AAIGrid": "a.asc",
    "AIG": "a/hdr.adf a/w001001.adf",
    "BT": "a.bt",
    "DTED": "a.dt0",
    "EHdr": "a.bil",
    "ENVI": "a.dat",
    "ERS": "a.ers a",
    "GPKG": "a.gpkg",
    "GS7BG": "a.grd",
    "GSAG": "a.grd",
    "GSBG": "a.grd",
    "GTiff": "a.tif",
    "HFA": "a.img",
    "ILWIS": "a.mpr a.mp#",
    "JP2OpenJPEG": "a.jp2",
    "PCRaster": "a.map",
    "PNG": "a.png",
    "RRASTER": "a.grd a.gri",
    "RST": "a.rst",
    "SAGA": "a.sdat",
    "SRTMHGT": "N00E009.hgt",
    "USGSDEM": "a.dem",
}
OPTIONS = {
    "JP2OpenJPEG": "-co REVERSIBLE=YES -co QUALITY=100",
    "PCRaster": "-ot Float32 -mo PCRASTER_VALUESCALE=VS_SCALAR",
    "PNG": "-ot UInt16",
}


def write_arcinfo_grid(directory, values, transform):
    """GDAL does not write this format. The grid is one uncompressed tile of floats."""
    size, (west, step, _, north, _, _) = len(values), transform
    word_count = 2 * values.size
    magic = struct.pack(">2i16x", 0x270A, -1004)
    files = {
        "hdr": struct.pack(">16s2i232x2d16x5i", b"GRID1.2", 2, 0, step, step, 1, 1, size, 1, size),
        "dblbnd": struct.pack(">4d", west, north - size * step, west + size * step, north),
        "sta": struct.pack(">4d", values.min(), values.max(), values.mean(), values.std()),
        "w001001x": magic + struct.pack(">i72x2i", 54, 50, word_count),
        "w001001": magic + struct.pack(">i72xH", 51 + word_count, word_count) + values.astype(">f4").tobytes(),
    }
    directory.mkdir()
    for name, content in files.items():
        (directory / f"{name}.adf").write_bytes(content)


def read_elevations_m(directory, name, points=((500_005, 4_399_995),), settings=""):
    (directory / "rain.csv").write_text("time_s,rain_mm_per_h\n0,0\n")
    gauges = "".join(f"[[gauge]]\nname = '{point}'\npoint = {list(point)}\n" for point in points)
    run_basin(directory, f"rainfall = 'rain.csv'\n{settings}\n{gauges}", name)
    return [gauge["elevation_m"] for gauge in json.loads((directory / "output" / "summary.json").read_text())["gauges"]]


@pytest.mark.parametrize("driver", FORMATS)
def test_format_is_read_whole_or_refused(tmp_path, driver):
    values = numpy.resize(ELEVATIONS, (1201, 1201)) if driver == "SRTMHGT" else ELEVATIONS
    step = 1 / (len(values) - 1)
    transform = [9 - step / 2, step, 0, 1 + step / 2, 0, -step]
    names = FORMATS[driver].split()
    if driver == "AIG":
        write_arcinfo_grid(tmp_path / "a", values, transform)
    else:
        source = gdal.GetDriverByName("MEM").Create("", *values.shape, 1, gdal.GDT_Int16)
        source.SetGeoTransform(transform)
        source.SetSpatialRef(parse_system("EPSG:4326"))
        source.WriteArray(values)
        gdal.Translate(str(tmp_path / names[0]), source, options=f"-of {driver} {OPTIONS.get(driver, '')}")
    cells = [(0, 0), (3, 100), (len(values) - 1, len(values) - 1)]
    points = [(9 + column * step, 1 - row * step) for row, column in cells]
    settings = "horizontal_unit = 'degree'"
    assert read_elevations_m(tmp_path, names[0], points, settings) == [values[cell] for cell in cells]
    content = (tmp_path / names[-1]).read_bytes()
    for percentage in (95, 60):
        (tmp_path / names[-1]).write_bytes(content[: len(content) * percentage // 100])
        error = run_basin(tmp_path, f"rainfall = 'rain.csv'\n{settings}", names[0], 1)["error"]
        assert "the elevation" not in error


@pytest.mark.parametrize("driver", ["GRIB", "PCIDSK"])
def test_other_format_is_refused_alone_and_in_a_mosaic(tmp_path, driver):
    write_level_terrain(tmp_path / "terrain", driver=driver)
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), [str(tmp_path / "terrain")])
    for name in ("terrain", "mosaic.vrt"):
        assert f"the format {driver} is not supported" in run_terrain(tmp_path, name, 1)["error"]


def write_tile(path, unit="", system="EPSG:26913", west=500_000, driver="GTiff"):
    write_level_terrain(path, system, (west, 4_400_000), driver=driver)
    if unit:
        dataset = gdal.Open(str(path), gdal.GA_Update)
        dataset.GetRasterBand(1).SetUnitType(unit)
    return str(path)


def write_mosaic(directory, *units):
    tiles = [
        write_tile(directory / f"{index}.tif", unit, west=500_000 + 200 * index) for index, unit in enumerate(units)
    ]
    gdal.BuildVRT(str(directory / "mosaic.vrt"), tiles)


def test_mosaic_has_the_unit_of_its_tiles(tmp_path):
    write_mosaic(tmp_path, "US survey foot", "ft")
    gdal.BuildVRT(str(tmp_path / "nested.vrt"), [str(tmp_path / "mosaic.vrt")])
    gdal.Warp(str(tmp_path / "warped.vrt"), str(tmp_path / "mosaic.vrt"))
    for name in ("mosaic.vrt", "nested.vrt", "warped.vrt"):
        assert read_elevations_m(tmp_path, name) == pytest.approx([30.48], abs=1e-3)
    gdal.Translate(str(tmp_path / "scaled.vrt"), str(tmp_path / "0.tif"), options="-scale 0 1 0 0.3048")
    assert "set vertical_unit" in run_terrain(tmp_path, "scaled.vrt", 1)["error"]
    for unit, expected_text in [("m", "that of another source is ft"), ("", "set vertical_unit")]:
        write_mosaic(tmp_path, "ft", unit)
        assert expected_text in run_terrain(tmp_path, "mosaic.vrt", 1)["error"]


def test_tile_that_has_become_smaller_is_refused(tmp_path):
    write_mosaic(tmp_path, "", "")
    gdal.Translate(str(tmp_path / "1.tif"), str(tmp_path / "0.tif"), srcWin=[0, 0, 20, 10])
    assert "has 20 x 10 cells, but the mosaic declares 20 x 20" in run_terrain(tmp_path, "mosaic.vrt", 1)["error"]


@pytest.mark.parametrize(
    "driver, name", [("AAIGrid", "a.asc"), ("EHdr", "a.bil"), ("XYZ", "a.xyz"), ("GTiff", "a.tif")]
)
def test_projection_file_declares_the_elevation_unit(tmp_path, driver, name):
    write_tile(tmp_path / name, system="", driver=driver)
    arcinfo = "Projection UTM\nZone 13\nDatum NAD83\nUnits METERS\nZunits {}\nParameters\n"
    compound = parse_system("EPSG:26913+6360")
    for text, expected_m in [
        (arcinfo.format("FEET"), 30.48),
        (arcinfo.format("NO"), 100),
        (compound.ExportToWkt(["FORMAT=WKT1_ESRI"]), 30.48),
    ]:
        (tmp_path / "a.prj").write_text(text)
        assert read_elevations_m(tmp_path, name) == pytest.approx([expected_m], abs=1e-3)


@pytest.mark.parametrize("driver, name, projection_name", [("GTiff", "a.tif", "a.prj"), ("GSAG", "A.GRD", "A.PRJ")])
def test_projection_file_declares_the_cell_unit_alone_and_in_a_mosaic(tmp_path, driver, name, projection_name):
    write_level_terrain(tmp_path / name, "", (2_000_000, 600_000), 100, driver)
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), [str(tmp_path / name)])
    (tmp_path / "rain.csv").write_text("time_s,rain_mm_per_h\n0,0\n")
    settings = "rainfall = 'rain.csv'\nvertical_unit = 'foot'"
    wkt = parse_system("EPSG:2264").ExportToWkt(["FORMAT=WKT1_ESRI"])
    for terrain in (name, "mosaic.vrt"):
        (tmp_path / projection_name).write_text(wkt)
        run_basin(tmp_path, settings, terrain)
        summary = json.loads((tmp_path / "output" / "summary.json").read_text())
        assert summary["cell_width_m"] == pytest.approx(30.48, abs=1e-3)
        (tmp_path / projection_name).write_text(wkt[:100])
        assert f"{projection_name} is not a projection" in run_basin(tmp_path, settings, terrain, 1)["error"]


def test_mosaic_with_different_projection_files_is_refused(tmp_path):
    tiles = [write_tile(tmp_path / f"{index}.tif", system="", west=500_000 + 200 * index) for index in range(2)]
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), tiles)
    for index, system in enumerate(["EPSG:26913", "EPSG:26914"]):
        (tmp_path / f"{index}.prj").write_text(parse_system(system).ExportToWkt(["FORMAT=WKT1_ESRI"]))
    assert "but that of another source is" in run_terrain(tmp_path, "mosaic.vrt", 1)["error"]


def test_vertical_system_of_depths_is_refused(tmp_path):
    write_tile(tmp_path / "terrain.tif", system="EPSG:26913+5715")
    assert "declared as depths" in run_terrain(tmp_path, "terrain.tif", 1)["error"]


def test_netcdf_depths_are_refused_alone_and_in_a_mosaic(tmp_path):
    gdal.Translate(str(tmp_path / "tile.nc"), write_tile(tmp_path / "tile.tif"))
    with netCDF4.Dataset(tmp_path / "tile.nc", "a") as dataset:
        dataset["Band1"].positive = "down"
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), [str(tmp_path / "tile.nc")])
    for name in ("tile.nc", "mosaic.vrt"):
        assert "declared as depths" in run_terrain(tmp_path, name, 1)["error"]


def test_loss_raster_is_read_in_its_unit(tmp_path):
    write_tile(tmp_path / "terrain.tif")
    (tmp_path / "rain.csv").write_text("time_s,rain_mm_per_h\n0,10\n")
    settings = "rainfall = 'rain.csv'\ninfiltration_mm_per_h = 'loss.tif'"
    for unit, system in [("mm/day", "EPSG:26913"), ("mm/day", "EPSG:26913+5703"), ("mm per day", "EPSG:26913")]:
        write_tile(tmp_path / "loss.tif", unit, system)
        assert run_basin(tmp_path, settings)["max_depth_m"] == pytest.approx(0.02 - 0.1 / 12, abs=1e-4)
    write_tile(tmp_path / "loss.tif", "percent")
    assert "the unit is percent" in run_basin(tmp_path, settings, exit_code=1)["error"]


@pytest.mark.parametrize("data_type", ["Byte", "Int16", "Float32", "Float64"])
def test_ilwis_map_that_lacks_its_last_byte_is_refused(tmp_path, data_type):
    gdal.Translate(str(tmp_path / "a.mpr"), write_tile(tmp_path / "a.tif"), options=f"-of ILWIS -ot {data_type}")
    assert read_elevations_m(tmp_path, "a.mpr") == [100]
    (tmp_path / "a.mp#").write_bytes((tmp_path / "a.mp#").read_bytes()[:-1])
    assert "truncated" in run_terrain(tmp_path, "a.mpr", 1)["error"]


def read_nodata_mask(directory):
    return gdal.Open(str(directory / "output" / "depth_max.tif")).ReadAsArray() < 0


@pytest.mark.parametrize("driver, name", [("GTiff", "a.tif"), ("EHdr", "a.bil"), ("HFA", "a.img")])
def test_signed_bytes_are_read_as_signed_or_refused_in_a_mosaic(tmp_path, driver, name):
    values = numpy.full((20, 20), -3, numpy.int8)
    values[-1] = -128
    raster = gdal.GetDriverByName(driver).Create(str(tmp_path / name), 20, 20, options=["PIXELTYPE=SIGNEDBYTE"])
    raster.SetGeoTransform([500_000, 10, 0, 4_400_000, 0, -10])
    raster.GetRasterBand(1).SetNoDataValue(-128)
    raster.WriteRaster(0, 0, 20, 20, values.tobytes())
    del raster
    assert read_elevations_m(tmp_path, name) == [-3]
    assert (read_nodata_mask(tmp_path) == (values == -128)).all()
    gdal.Translate(str(tmp_path / "wide.vrt"), str(tmp_path / name), options="-ot Int16")
    assert "signed bytes" in run_terrain(tmp_path, "wide.vrt", 1)["error"]


def test_saga_header_converts_the_values(tmp_path):
    values = numpy.full((20, 20), 1250)
    values[-1] = -9000
    raster = gdal.GetDriverByName("SAGA").Create(str(tmp_path / "a.sdat"), 20, 20, 1, gdal.GDT_Int16)
    raster.SetGeoTransform([500_000, 10, 0, 4_400_000, 0, -10])
    raster.WriteArray(values)
    del raster
    lines = [line for line in (tmp_path / "a.sgrd").read_text().splitlines() if not line.startswith(("Z_", "NO", "UN"))]
    lines += ["Z_FACTOR\t= 0.010000", "Z_OFFSET\t= 87.5", "NODATA_VALUE\t= -9999.000000;-8000.000000", "UNIT\t= ft"]
    (tmp_path / "a.sgrd").write_text("\r\n".join(lines))
    with zipfile.ZipFile(tmp_path / "b.sg-grd-z", "w") as archive:
        for name in ("a.sgrd", "a.sdat"):
            archive.write(tmp_path / name, name)
    for name in ("a.sdat", "b.sg-grd-z"):
        assert read_elevations_m(tmp_path, name) == [30.48]
        assert (read_nodata_mask(tmp_path) == (values < 0)).all()
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), [str(tmp_path / "a.sdat")])
    assert "Z_FACTOR" in run_terrain(tmp_path, "mosaic.vrt", 1)["error"]


@pytest.mark.parametrize("data_type", ["Float32", "Int16"])
def test_transparent_cells_are_nodata(tmp_path, data_type):
    tile = gdal.Open(write_tile(tmp_path / "tile.tif"))
    west, width, _, north, _, height = tile.GetGeoTransform()
    bounds = f"{west} {north + (tile.RasterYSize + 3) * height} {west + tile.RasterXSize * width} {north}"
    paths = [str(tmp_path / name) for name in ("a.tif", "b.tif")]
    for path in paths:
        gdal.Warp(path, tile, options=f"-ot {data_type} -te {bounds} -dstalpha -dstnodata None")
    gdal.BuildVRT(str(tmp_path / "a.vrt"), paths[:1])
    gdal.Translate(str(tmp_path / "tagged.tif"), paths[0], noData=-9999)
    for name in ("a.tif", "a.vrt", "tagged.tif"):
        read_elevations_m(tmp_path, name)
        mask = read_nodata_mask(tmp_path)
        assert mask[-3:].all() and not mask[:-3].any()
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), paths)
    gdal.Translate(str(tmp_path / "band.vrt"), paths[0], options="-b 1")
    for name in ("mosaic.vrt", "band.vrt"):
        assert "alpha band" in run_terrain(tmp_path, name, 1)["error"]


@pytest.mark.parametrize("options", ["", "-vrtnodata None"])
def test_transparent_nodata_of_a_tile_does_not_erase_its_neighbour(tmp_path, options):
    paths = [str(tmp_path / name) for name in ("a.tif", "b.tif")]
    for path, west in zip(paths, (500_000, 500_200)):
        tile = write_tile(tmp_path / "tile.tif", west=west)
        gdal.Warp(path, tile, options="-ot Float32 -te 500000 4399800 500400 4400000 -dstalpha -dstnodata -9999")
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), paths, options=options)
    read_elevations_m(tmp_path, "mosaic.vrt", [(500_305, 4_399_995)])
    assert not read_nodata_mask(tmp_path).any()


def test_signed_bytes_of_saga_are_refused(tmp_path):
    gdal.Translate(str(tmp_path / "a.sdat"), write_tile(tmp_path / "a.tif"), options="-of SAGA -ot Byte")
    (tmp_path / "a.sgrd").write_text((tmp_path / "a.sgrd").read_text().replace("BYTE_UNSIGNED", "BYTE"))
    assert "the SAGA type BYTE" in run_terrain(tmp_path, "a.sdat", 1)["error"]


@pytest.mark.parametrize("data_type", ["Int16", "Float32"])
def test_area_that_a_vrt_does_not_cover_is_nodata(tmp_path, data_type):
    """The tile's own elevation of 0 is not."""
    tile = str(tmp_path / "0.tif")
    gdal.Translate(tile, write_tile(tmp_path / "a.tif"), options=f"-ot {data_type} -scale 100 101 0 1")
    bounds = [500_000, 4_399_800, 500_300, 4_400_000]
    gdal.BuildVRT(str(tmp_path / "mosaic.vrt"), [tile], outputBounds=bounds)
    gdal.Warp(str(tmp_path / "warped.vrt"), tile, outputBounds=bounds, xRes=10, yRes=10)
    for name in ("mosaic.vrt", "warped.vrt"):
        content = (tmp_path / name).read_bytes()
        assert read_elevations_m(tmp_path, name) == [0]
        assert (read_nodata_mask(tmp_path) == (numpy.arange(30) >= 20)).all()
        assert (tmp_path / name).read_bytes() == content
    gdal.BuildVRT(str(tmp_path / "nested.vrt"), [str(tmp_path / "mosaic.vrt")])
    assert "do not cover it" in run_terrain(tmp_path, "nested.vrt", 1)["error"]


@pytest.mark.parametrize(
    "header, is_read",
    [("x,y,band,elevation", False), ("y,x,elevation", False), ("x,y,elevation,band", True), ("band,y,x,z", True)],
)
def test_xyz_columns_are_read_by_name_or_refused(tmp_path, header, is_read):
    points = [
        {"x": 500_005 + 10 * column, "y": 4_399_995 - 10 * row, "band": 1, "z": 12.5, "elevation": 12.5}
        for row in range(20)
        for column in range(20)
    ]
    if header.startswith("y"):
        points.sort(key=lambda point: (point["x"], point["y"]))
    lines = [",".join(str(point[name]) for name in header.split(",")) for point in points]
    (tmp_path / "a.xyz").write_text("\n".join([header, *lines, ""]))
    if is_read:
        assert read_elevations_m(tmp_path, "a.xyz") == [12.5]
    else:
        assert "name them x, y and z" in run_terrain(tmp_path, "a.xyz", 1)["error"]


def test_xyz_grid_of_integers_that_ends_within_a_value_is_refused(tmp_path):
    text = "\n".join(f"{500_005 + 10 * x} {4_399_995 - 10 * y} {120 + x}" for y in range(5) for x in range(5))
    (tmp_path / "a.xyz").write_text(text)
    assert read_elevations_m(tmp_path, "a.xyz") == [120]
    (tmp_path / "a.xyz").write_text(text[:-1])
    assert "truncated within its last value" in run_terrain(tmp_path, "a.xyz", 1)["error"]


@pytest.mark.parametrize("system, axis_signs", [("EPSG:2053", (-1, -1)), ("EPSG:32735", (1, 1))])
def test_edges_are_named_by_the_compass(tmp_path, system, axis_signs):
    x, y = project_point(system, 29, -26)
    write_level_terrain(tmp_path / "terrain.tif", system, (x - 100, y + 100))
    (tmp_path / "inflow.csv").write_text("time_s,discharge_m3_per_s\n0,0.5\n7200,0.5\n")
    for edge, axis, sign in [("east", 1, axis_signs[0]), ("south", 0, axis_signs[1])]:
        run_basin(tmp_path, f"arrival_depth_m = 0.002\ninflow = [{{edge = '{edge}', file = 'inflow.csv'}}]")
        times_s = gdal.Open(str(tmp_path / "output" / "arrival_time.tif")).ReadAsArray().mean(1 - axis)
        assert numpy.sign(times_s[0] - times_s[-1]) == sign


@pytest.mark.parametrize(
    "system, longitude, latitude, driver, name",
    [
        ("EPSG:4326", 5, 50, "AAIGrid", "a.asc"),
        ("EPSG:3035", 10, 52, "EHdr", "a.bil"),
        ("EPSG:31467", 9, 50, "AAIGrid", "a.asc"),
        ("EPSG:2193", 174, -40, "HFA", "a.img"),
        ("EPSG:2263", -74, 41, "ENVI", "a.dat"),
    ],
)
def test_raster_may_spell_the_projection_differently(tmp_path, system, longitude, latitude, driver, name):
    origin, cell_size = project_point(system, longitude, latitude), 1e-4 if system == "EPSG:4326" else 10
    write_level_terrain(tmp_path / "terrain.tif", system, origin, cell_size)
    (tmp_path / "rain.csv").write_text("time_s,rain_mm_per_h\n0,110\n")
    settings = f"rainfall = 'rain.csv'\nvertical_unit = 'metre'\ndrainage_mm_per_h = '{name}'"
    write_level_terrain(tmp_path / name, system, origin, cell_size, driver)
    assert run_basin(tmp_path, settings)["max_depth_m"] == pytest.approx(0.02, abs=1e-4)
    write_level_terrain(tmp_path / name, "EPSG:32632", origin, cell_size, driver)
    assert "the projection is" in run_basin(tmp_path, settings, exit_code=1)["error"]
