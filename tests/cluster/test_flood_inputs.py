"""neap-flood with boundaries, gauges and gridded rainfall, and forecasts that are detached and collected."""

import csv
import itertools
import json
import random
import shutil
import signal
from html.parser import HTMLParser
from pathlib import Path

import numpy
import pytest
from osgeo import gdal

from commands import NEAP_FLOOD, finish_command, run_command, wait_until
from test_flood import (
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

gdal.UseExceptions()
GAUGE_NAME = '=Brücke <img src=x>, "A&B"'


def write_river_scenario(directory, seed):
    """Rough terrain with NODATA, and every kind of feature at random positions across the tiles."""
    generator = random.Random(seed)
    name = f"river-{seed}"
    size = [generator.choice([48, 63, 129, 250]) for _ in range(2)]

    def get_elevation_m(column, row):
        return -9999 if column + row < 8 or generator.random() < 0.01 else 1700 - 0.01 * row + 0.2 * generator.random()

    def draw_point():
        return [generator.uniform(90, 10 * count - 50) for count in size]

    x, y = draw_point()
    (directory / "river.csv").write_text(
        "time_s,discharge_m3_per_s,level_m\n0,0,1690\n200,0,1695\n700,90,1700.8\n1600,5,1699\n"
    )
    return write_scenario(
        directory,
        name,
        rain_rows="0,0\n500,200\n900,0" if seed % 3 == 0 else "0,0",
        terrain=write_terrain(directory / f"{name}.asc", *size, get_elevation_m),
        manning_n=write_terrain(directory / f"{name}-n.asc", *size, lambda *_: generator.uniform(0.02, 0.1)),
        start_time="2024-05-31T18:00:00+02:00",
        duration_s=1500,
        members=2,
        inflow_spread=0.5,
        outflow_interval_s=generator.choice([1, 7, 400]),
        closed_edges='["west"]',
        river_outlets=[],
        inflow=f"[{{line = {[[x, y], [x + 40, y + 20]]}, file = 'river.csv'}}]",
        gauge=f"[{{name = '{GAUGE_NAME}', line = {[[x - 80, y - 30], [x + 40, y - 10]]}}}, "
        f"{{name = '0731', line = {[[0, y], draw_point(), [10 * size[0], 0]]}}}]",
        tile_size=generator.choice([16, 40, 70]),
        steps_per_round=generator.choice([2, 8, 16, 64]),
        **({"stage": "[{edge = 'south', file = 'river.csv'}]"} if seed % 2 else {}),
    )


def read_rows(path):
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_boundaries_roughness_and_gauges_do_not_depend_on_the_tiling(tmp_path):
    scenarios = [write_river_scenario(tmp_path, seed) for seed in range(10)]
    compare_local_with_sequential(scenarios, tmp_path)
    for scenario in scenarios:
        rows = read_rows(tmp_path / "local" / scenario.stem / "gauges.csv")
        assert max(float(row["depth_m"]) for row in rows) > 0.1
        assert max(abs(float(row["discharge_m3_per_s"])) for row in rows) > 1


def test_initial_water_and_reported_areas_do_not_depend_on_the_tiling(tmp_path, cluster):
    """A bay with islands spans many tiles, most of them far from its stage. A steep stream enters it."""
    generator = random.Random(1)

    def get_elevation_m(column, row):
        if column >= 150:
            return (column - 150) + (0 if row == 20 else 5) + 0.25
        return 3 if column % 9 == 4 and row % 7 == 3 else -1 - generator.random()

    (tmp_path / "bay.csv").write_text("time_s,discharge_m3_per_s,level_m\n0,20,0.2\n600,20,0\n")
    scenario = write_scenario(
        tmp_path,
        "tide",
        rain_rows="0,0\n600,0",
        terrain=write_terrain(tmp_path / "bay.asc", 170, 42, get_elevation_m),
        duration_s=600,
        members=2,
        manning_n=0.03,
        tile_size=16,
        steps_per_round=8,
        inflow="[{edge = 'east', file = 'bay.csv'}]",
        stage="[{edge = 'west', file = 'bay.csv'}]",
    )
    run_forecasts([scenario], tmp_path / "sequential", *SEQUENTIAL)
    cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    cluster.run_command(NEAP_FLOOD, "collect", "tide", "--output-dir", tmp_path / "collected")
    assert_same_files(tmp_path / "sequential", tmp_path / "collected")
    summary = json.loads((tmp_path / "collected" / "summary.json").read_text())
    assert summary["volume_error"] == 0
    assert summary["permanent_water_area_m2"] == (150 * 42 - 17 * 6) * 100
    assert summary["froude_limited_area_m2"] == 20 * 100
    assert {row["area_m2"] for row in read_rows(tmp_path / "collected" / "warnings.csv")} == {"2000"}
    report = (tmp_path / "collected" / "report.html").read_text()
    assert "61.98 ha of permanent water" in report and "peak depth of 2000 square metres" in report


def test_restarted_member_counts_its_inflow_and_gauge_samples_once(tmp_path):
    (tmp_path / "river.csv").write_text("time_s,discharge_m3_per_s\n0,2\n1200,2\n")
    scenario = write_shaft_scenario(tmp_path, 30)
    tables = "[[inflow]]\npoint = [200, 200]\nfile = 'river.csv'\n[[gauge]]\nname = 'shaft'\npoint = [315, 205]"
    scenario.write_text(f"{scenario.read_text()}\nriver_outlets = []\n{tables}")
    compare_local_with_sequential([scenario], tmp_path)
    members = read_members(tmp_path / "local")
    assert all(member["restart_count"] > 0 for member in members)
    assert [member["inflow_volume_m3"] for member in members] == pytest.approx([2400] * 3)
    gauge_peak_m = float(read_rows(tmp_path / "local" / "warnings.csv")[0]["max_depth_m"])
    assert gauge_peak_m == pytest.approx(max(member["max_depth_m"] for member in members), abs=1e-4)


def test_gauge_names_stay_text_in_csv_and_in_the_self_contained_report(tmp_path):
    run_forecasts([write_river_scenario(tmp_path, 1)], tmp_path / "output", *SEQUENTIAL)
    assert {row["gauge"] for row in read_rows(tmp_path / "output" / "gauges.csv")} == {"'" + GAUGE_NAME, "'0731"}
    sources, texts = [], []
    parser = HTMLParser()
    parser.handle_starttag = lambda _, attributes: sources.extend(v for k, v in attributes if k in ("src", "href"))
    parser.handle_data = texts.append
    parser.feed((tmp_path / "output" / "report.html").read_text(encoding="utf-8"))
    assert [source.partition(",")[0] for source in sources] == ["data:image/png;base64"] * 4
    assert GAUGE_NAME in texts


def test_detached_forecasts_are_collected_without_their_scenario_files(tmp_path, cluster):
    (tmp_path / "input").mkdir()
    scenarios = [write_river_scenario(tmp_path / "input", seed) for seed in (1, 2)]
    run_forecasts(scenarios, tmp_path / "expected", *SEQUENTIAL)
    result = cluster.run_command(
        NEAP_FLOOD, "run", *scenarios, "--detach", "--deadline", "2001-09-09T01:46:40Z", "--json"
    )
    program_id = json.loads(result.stdout)["forecasts"][1]["program_id"]
    shutil.rmtree(tmp_path / "input")
    assert [program["deadline_unix_ms"] for program in cluster.run_json("programs")["programs"]] == [10**12] * 2

    for argument, name in [("river-1", "river-1"), (program_id, "river-2")]:
        result = cluster.run_command(NEAP_FLOOD, "collect", argument, "--output-dir", tmp_path / "single")
        assert "after its deadline" in result.stderr
        assert_same_files(tmp_path / "single", tmp_path / "expected" / name)
    collect_all = (NEAP_FLOOD, "collect", "--output-dir", tmp_path / "all", "--remove")
    cluster.run_command(*collect_all)
    stderr = cluster.run_command(*collect_all).stderr
    assert "is already in" in stderr and "no longer in use" not in stderr
    assert_same_files(tmp_path / "all", tmp_path / "expected")
    cluster.run_command(NEAP_FLOOD, "remove", "river-1", "river-2")
    assert "no detached forecast" in cluster.run_command(*collect_all, expected_exit_code=1).stderr


@pytest.mark.parametrize("moved_name", [None, "outflow.csv"])
def test_repeated_collect_keeps_and_reports_the_forecast(tmp_path, cluster, moved_name):
    (tmp_path / "rain.csv").write_text("time_s,rain_mm_per_h\n0,50\n60,50\n")
    scenario = tmp_path / "short.toml"
    scenario.write_text(f"terrain = {format_generated_terrain(20, 20)}\nrainfall = 'rain.csv'\nduration_s = 600")
    cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    command = (NEAP_FLOOD, "collect", "short", "--output-dir", tmp_path / "output", "--remove", "--json")
    [expected] = json.loads(cluster.run_command(*command).stdout)["forecasts"]
    if moved_name:
        (tmp_path / "output" / moved_name).rename(tmp_path / moved_name)
    result = cluster.run_command(*command)
    assert (tmp_path / "output" / "warnings.csv").exists()
    keys = ["name", "program_id", "output_directory", "max_depth_m", "volume_error", "warnings"]
    assert json.loads(result.stdout)["forecasts"] == [{key: expected[key] for key in keys}]
    assert expected["warnings"][0] in result.stderr


def test_interrupted_collect_leaves_the_forecast_running(tmp_path, cluster):
    scenario = write_scenario(tmp_path, "long", terrain=format_generated_terrain(200, 200), duration_s=500_000)
    cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    process = cluster.start_command(NEAP_FLOOD, "collect", "long", "--output-dir", tmp_path / "output", "--remove")
    wait_until((tmp_path / "output").exists, "collect has started")
    process.send_signal(signal.SIGINT)
    assert "interrupted" in finish_command(process, expected_exit_code=1).stderr
    assert [program["state"] for program in cluster.run_json("programs")["programs"]] == ["running"]


# The rain grids have 2 x 2 cells of 0.1 degrees. Their middle meridian, 105 W, halves the terrain, which lies in their
# northern row. These are amounts in mm by member, half hour, row from the north, and column.
AMOUNTS_MM = numpy.array([[[[4, 0], [99, 99]]] * 4, [[[0, 10], [99, 99]]] * 4], dtype=float)
AMOUNTS_MM *= numpy.array([1, 2, 3, 4]).reshape(4, 1, 1)


def write_netcdf(path, values, unit, minutes, west=-105.1):
    dataset = gdal.GetDriverByName("netCDF").CreateMultiDimensional(str(path))
    group = dataset.GetRootGroup()

    def add_variable(name, dimensions, data, variable_unit):
        variable = group.CreateMDArray(name, dimensions, gdal.ExtendedDataType.Create(gdal.GDT_Float64))
        variable.SetUnit(variable_unit)
        variable.Write(numpy.array(data, dtype=float))

    dimensions = []
    for name, coordinates, coordinate_unit in [
        ("number", range(len(values)), "1"),
        ("time", minutes, "minutes since 2024-5-31 18:00:0.0"),
        ("lat", [39.95, 40.05], "degrees_north"),
        ("lon", [west + 0.05, west + 0.15], "degrees_east"),
    ]:
        dimensions.append(group.CreateDimension(name, None, None, len(coordinates)))
        add_variable(name, dimensions[-1:], coordinates, coordinate_unit)
    add_variable("rain", dimensions, values[:, :, ::-1], unit)
    add_variable("temperature", dimensions, 0 * values, "K")


# The parameter number, the statistic (0 is a mean, 1 a total), and each message's start and end in half hours.
GRIB_LAYOUTS = {
    "grib_intervals": (8, 1, [(0, 1), (1, 2), (2, 3), (3, 4)]),
    "grib_accumulated_rate": (52, 1, [(0, 0), (0, 1), (0, 2), (0, 3), (0, 4)]),
    "grib_running_without_step_0": (52, 1, [(1, 2), (1, 3), (1, 4)]),
    "grib_overlapping_totals": (8, 1, [(0, 1), (0, 1), (0, 2), (0, 2), (2, 3), (0, 3), (2, 4), (0, 4)]),
    "grib_overlapping_means": (7, 0, [(0, 1), (0, 2), (2, 3), (2, 4)]),
}


def write_grib(path, parameter, statistic, steps):
    messages = []
    for (start, end), member in itertools.product(steps, range(2)):
        source = gdal.GetDriverByName("MEM").Create("", 2, 2, 1, gdal.GDT_Float32)
        source.SetGeoTransform([-105.1, 0.1, 0, 40.1, 0, -0.1])
        source.SetProjection("EPSG:4326")
        source.WriteArray(AMOUNTS_MM[member, start:end].sum(axis=0) / (1 if statistic else 1800 * (end - start)))
        hour, minute = divmod(18 * 60 + 30 * end, 60)
        # Product template 11: a statistic of one member over an interval.
        product = f"1 {parameter} 4 0 0 0 0 0 {30 * start} 1 0 0 255 0 0 3 {member} 2 2024 5 31 {hour} {minute} 0"
        options = [
            "DISCIPLINE=0",
            "IDS=CENTER=7 MASTER_TABLE=2 REF_TIME=2024-05-31T18:00:00Z",
            "PDS_PDTN=11",
            f"PDS_TEMPLATE_ASSEMBLED_VALUES={product} 1 0 {statistic} 2 0 {30 * (end - start)} 255 0",
        ]
        gdal.Translate(str(path), source, format="GRIB", creationOptions=options)
        messages.append(path.read_bytes())
    path.write_bytes(b"".join(messages))


def write_grid_scenario(directory, settings):
    """The terrain is level, and 400 x 200 m in UTM zone 13."""
    source = write_terrain(directory / "level.asc", 40, 20, lambda *_: 1600)
    bounds = [499_800, 4_433_200, 500_200, 4_433_000]
    gdal.Translate(str(directory / "terrain.tif"), str(source), outputSRS="EPSG:32613", outputBounds=bounds)
    path = directory / "grid.toml"
    path.write_text(f"terrain = 'terrain.tif'\nduration_s = 3600\ntile_size = 16\nmanning_n = 1\n{settings}")
    return path


@pytest.mark.parametrize("form", ["rate", "interval", "running", "files", *GRIB_LAYOUTS])
def test_every_form_of_gridded_rainfall_falls_where_and_when_it_should(tmp_path, form):
    table = "file = 'rain.nc'\nvariable = 'rain'\n"
    if form == "rate":
        write_netcdf(tmp_path / "rain.nc", AMOUNTS_MM / 1800, "kg m-2 s-1", [0, 30, 60, 90], west=254.9)
    elif form == "interval":
        write_netcdf(tmp_path / "rain.nc", AMOUNTS_MM, "mm", [30, 60, 90, 120])
        table += "accumulation = 'interval'"
    elif form == "running":
        write_netcdf(tmp_path / "rain.nc", AMOUNTS_MM.cumsum(axis=1) / 1000, "m", [30, 60, 90, 120])
        table += "accumulation = 'running'"
    elif form == "files":
        for member in range(2):
            write_netcdf(tmp_path / f"{member}.nc", 2 * AMOUNTS_MM[[member]], "mm/h", [0, 30, 60, 90])
        table = "file = ['0.nc', '1.nc']\nvariable = 'rain'"
    else:
        write_grib(tmp_path / "rain.grib2", *GRIB_LAYOUTS[form])
        table = "file = 'rain.grib2'"
    scenario = write_grid_scenario(tmp_path, f"start_time = 2024-05-31T20:30:00+02:00\n[rainfall_grid]\n{table}")
    compare_local_with_sequential([scenario], tmp_path)
    volumes_m3 = [member["rain_volume_m3"] for member in read_members(tmp_path / "local")]
    assert volumes_m3 == pytest.approx([40_000 * 0.004 * (2 + 3), 40_000 * 0.010 * (2 + 3)], rel=1e-4)
    depths_m = gdal.Open(str(tmp_path / "local" / "depth_max.tif")).ReadAsArray()
    assert depths_m[10, [10, 30]] == pytest.approx([0.02, 0.05], rel=0.05)


@pytest.mark.parametrize(
    "statistic, steps, setting, expected_text",
    [
        (1, [(0, 1), (0, 2)], "accumulation = 'interval'", "contradicts accumulation"),
        (1, [(0, 1), (1, 2)], "accumulation = 'running'", "contradicts accumulation"),
        (1, [(0, 1), (2, 3)], "", "starts at 2024-05-31T19:00:00Z, but the previous one ends at 2024-05-31T18:30:00Z"),
        (2, [(0, 1), (1, 2)], "", "either means or totals"),
    ],
)
def test_inconsistent_grib_intervals_are_refused(tmp_path, statistic, steps, setting, expected_text):
    write_grib(tmp_path / "rain.grib2", 8, statistic, steps)
    scenario = write_grid_scenario(tmp_path, f"[rainfall_grid]\nfile = 'rain.grib2'\n{setting}")
    arguments = list_run_arguments([scenario], tmp_path / "output", *SEQUENTIAL)
    assert expected_text in run_command(*arguments, expected_exit_code=1).stderr


def test_each_member_gets_its_own_rainfall_file(tmp_path):
    (tmp_path / "wet.csv").write_text("time_s,rain_mm_per_h\n0,90\n")
    terrain = format_generated_terrain(20, 20)
    scenario = write_scenario(tmp_path, "dry", "0,30", terrain=terrain, rainfall=["dry.csv", "wet.csv"], members=4)
    compare_local_with_sequential([scenario], tmp_path)
    volumes_m3 = [member["rain_volume_m3"] for member in read_members(tmp_path / "local")]
    assert volumes_m3 == pytest.approx([100, 300, 100, 300], rel=1e-4)


def test_sidecar_files_are_published_and_replaced_with_their_rasters(tmp_path):
    source = write_terrain(tmp_path / "level.asc", 20, 20, lambda *_: 100)
    gdal.Translate(str(tmp_path / "terrain.vrt"), str(source), outputSRS="+proj=eqearth +lon_0=7 +datum=WGS84")
    output = tmp_path / "output"
    run_forecasts([write_scenario(tmp_path, "first", terrain=Path("terrain.vrt"))], output, *SEQUENTIAL)
    assert "Equal Earth" in (output / "depth_max.tif.aux.xml").read_text()
    run_forecasts([write_scenario(tmp_path, "second", terrain=source)], output, *SEQUENTIAL)
    assert list(output.glob("*.aux.xml")) == []


def test_input_errors_name_the_file_and_the_position(tmp_path):
    minutes = [0, 30, 60, 90]
    write_netcdf(tmp_path / "amount.nc", AMOUNTS_MM, "mm", minutes)
    write_netcdf(tmp_path / "valid.nc", AMOUNTS_MM, "mm/h", minutes)
    write_netcdf(tmp_path / "shifted.nc", AMOUNTS_MM, "mm/h", minutes, west=-105.05)
    write_netcdf(tmp_path / "distant.nc", AMOUNTS_MM, "mm/h", minutes, west=-105.2)
    write_netcdf(tmp_path / "gap.nc", AMOUNTS_MM, "mm/h", [0, 10, 30, 40])
    write_netcdf(tmp_path / "negative.nc", -AMOUNTS_MM, "mm/h", minutes)
    write_netcdf(tmp_path / "missing.nc", numpy.where(AMOUNTS_MM == 20, numpy.nan, AMOUNTS_MM), "mm/h", minutes)
    (tmp_path / "short.csv").write_text("time_s,discharge_m3_per_s\n0,1\n600,1\n")

    def assert_rejected(scenario, expected_text):
        arguments = list_run_arguments([scenario], tmp_path / "output", *SEQUENTIAL)
        assert expected_text in run_command(*arguments, expected_exit_code=1).stderr

    for names, expected_text in [
        (["amount.nc"], 'amount.nc: the unit "mm" is an amount; set accumulation'),
        (["valid.nc", "shifted.nc"], "shifted.nc: the grid differs"),
        (["distant.nc"], "distant.nc: the grid does not cover row 1, column 21 of the terrain"),
        (["gap.nc"], "gap.nc: band 3 (2024-05-31T18:30:00Z) follows a gap of 1200 s"),
        (["negative.nc"], "band 1 (2024-05-31T18:00:00Z), row 1, column 1: the rate of -4 mm/h is negative"),
        (["missing.nc"], "missing.nc: band 6 (2024-05-31T18:30:00Z), row 1, column 2: the value is missing"),
        (["terrain.tif"], "terrain.tif: the format is GTiff"),
    ]:
        assert_rejected(
            write_grid_scenario(tmp_path, f"rainfall_grid = {{file = {names}, variable = 'rain'}}"), expected_text
        )
    gdal.Translate(
        str(tmp_path / "image.tif"),
        str(tmp_path / "terrain.tif"),
        options="-ot Byte -b 1 -b 1 -b 1 -colorinterp red,green,blue",
    )
    assert_rejected(write_scenario(tmp_path, "image", terrain=Path("image.tif")), "image.tif: band 1 holds the colours")
    inflow = "[[inflow]]\nfile = 'short.csv'\n"
    for settings, expected_text in [
        ("", "grid.toml: the scenario has no water"),
        ("deadline = 'soon'", "grid.toml:5: deadline must be"),
        (
            "members = 3\nrainfall_grid = {file = 'valid.nc', variable = 'rain'}",
            "grid.toml:5: members must be a multiple",
        ),
        (inflow, "grid.toml:5: the table needs exactly one location"),
        (inflow + "point = [-105, 40]", "grid.toml:7: the point [-105, 40] is outside the terrain"),
        (inflow + "edge = 'west'", 'short.csv:3: time_s "600" is 3000 s before the end'),
    ]:
        assert_rejected(write_grid_scenario(tmp_path, settings), expected_text)
    for name, expected_text in [
        ("level.asc", "level.asc: the grid has 40 x 20 cells of 10 x 10 from (0, 200), but the terrain has"),
        ("terrain.tif", "terrain.tif: Manning's n at row 1, column 1 is 1600"),
    ]:
        assert_rejected(
            write_scenario(tmp_path, "rough", terrain=Path("terrain.tif"), manning_n=Path(name)), expected_text
        )
