"""A continued forecast takes the time steps of an unsplit one, so even rapidly varied flow has the same depths."""

import datetime
import json

import numpy
import pytest
from osgeo import gdal

from known_bugs import mark_known_bug, verify_promise
from test_flood import LOCAL, SEQUENTIAL, compare_local_with_sequential, run_forecasts

START_TIME = datetime.datetime(2027, 1, 1, 0, 7)


def format_time(time_s):
    return f"{(START_TIME + datetime.timedelta(seconds=int(time_s))).isoformat()}Z"


def write_elevations(directory, elevations_m, cell_size_m):
    row_count, column_count = elevations_m.shape
    path = str(directory / "terrain.tif")
    raster = gdal.GetDriverByName("GTiff").Create(path, column_count, row_count, 1, gdal.GDT_Float32)
    raster.SetGeoTransform([0, cell_size_m, 0, row_count * cell_size_m, 0, -cell_size_m])
    raster.GetRasterBand(1).WriteArray(elevations_m)


def draw_relief(random, size):
    relief = random.normal(size=(size, size))
    for axis in (0, 0, 1, 1):
        relief = numpy.roll(relief, 1, axis) + 2 * relief + numpy.roll(relief, -1, axis)
    return relief / relief.std()


def measure_difference_m(directory, settings, times_s, whole_settings=""):
    """Returns the largest difference in peak depth between one run over `times_s` and a chain with one run between
    each two."""

    def compute_peaks_m(name, start_s, end_s, cycle_settings, mode):
        period = f"start_time = {format_time(start_s)}\nduration_s = {end_s - start_s}"
        (directory / f"{name}.toml").write_text(f"terrain = 'terrain.tif'\n{period}\n{cycle_settings}\n{settings}")
        run_forecasts([directory / f"{name}.toml"], directory / name, *mode)
        return gdal.Open(str(directory / name / "depth_max.tif")).ReadAsArray()

    peaks_m = 0
    for start_s, end_s in zip(times_s, times_s[1:]):
        cycle_settings = f"save_state_at = {end_s - start_s}\n" + "initial_state = 'part'" * (start_s > 0)
        peaks_m = numpy.maximum(peaks_m, compute_peaks_m("part", start_s, end_s, cycle_settings, LOCAL))
    return abs(peaks_m - compute_peaks_m("whole", 0, times_s[-1], whole_settings, SEQUENTIAL)).max()


def write_rapid_flood(directory, seed):
    """Returns the settings of 30 minutes of rain, an inflow and a tide that all change by the minute."""
    random = numpy.random.RandomState(seed)
    elevations_m = 0.5 * draw_relief(random, 48) + 0.05 * numpy.arange(48)[::-1, None]
    write_elevations(directory, elevations_m, 30)
    rows = [f"{format_time(0)},0,0,{elevations_m[-1].min() + 0.3:.3f}"]
    for time_s in [*sorted(random.choice(range(30, 1800, 30), 8, replace=False)), 1800]:
        values = random.uniform([0, 0, -0.5], [300, 120, 2.5])
        rows.append("{},{:.2f},{:.2f},{:.2f}".format(format_time(time_s), *values))
    (directory / "series.csv").write_text("\n".join(["timestamp,rain_mm_per_h,discharge_m3_per_s,level_m", *rows, ""]))
    return (
        f"rainfall = 'series.csv'\nmembers = 2\nmax_gap_s = 1800\nsteps_per_round = {[8, 16, 64][seed % 3]}\n"
        f"tile_size = {[16, 100][seed % 2]}\nclosed_edges = ['west', 'east', 'north']\n"
        "inflow = [{point = [700, 1000], file = 'series.csv'}]\nstage = [{edge = 'south', file = 'series.csv'}]"
    )


def test_split_forecast_on_steep_terrain_has_the_same_peaks(tmp_path):
    rows, columns = numpy.mgrid[:120, :120]
    roughness_m = numpy.round(3 * draw_relief(numpy.random.RandomState(0), 120))
    write_elevations(tmp_path, 1000.0 - 5 * rows + 5 * abs(columns - 60) + roughness_m, 90)
    series = "".join(f"{format_time(1800 * index)},{rate}\n" for index, rate in enumerate([20, 100, 40, 0]))
    (tmp_path / "rain.csv").write_text(f"timestamp,rain_mm_per_h\n{series}")
    assert measure_difference_m(tmp_path, "rainfall = 'rain.csv'", [0, 4200, 7200]) <= 0.001


@pytest.mark.parametrize("seed", range(6))
def test_chain_of_rapid_floods_has_the_peaks_of_one_run(tmp_path, seed):
    assert measure_difference_m(tmp_path, write_rapid_flood(tmp_path, seed), [0, 300, 1200, 1800]) <= 0.001


@pytest.mark.parametrize("seed", range(3))
def test_state_of_any_time_continues_the_forecast_that_saved_it(tmp_path, seed):
    settings = write_rapid_flood(tmp_path, seed)
    assert measure_difference_m(tmp_path, settings, [0, 347, 1800], "save_state_at = 347") <= 0.001


@pytest.mark.parametrize("times_s", [[0, 347, 1800], [0, 5, 640, 641, 643, 1499, 1777]])
@pytest.mark.parametrize("seed", range(3))
def test_split_between_two_multiples_of_five_minutes_has_the_same_peaks(tmp_path, seed, times_s):
    assert measure_difference_m(tmp_path, write_rapid_flood(tmp_path, seed), times_s) <= 0.01


def test_split_with_high_losses_has_the_same_peaks(tmp_path):
    settings = f"infiltration_mm_per_h = 2500\n{write_rapid_flood(tmp_path, 2)}"
    assert measure_difference_m(tmp_path, settings, [0, 347, 640, 1050, 1450, 1800]) <= 0.01


def test_rain_that_starts_within_a_round_has_only_its_own_losses(tmp_path):
    write_elevations(tmp_path, 0.6 * numpy.hypot(*numpy.mgrid[-20:21, -20:21]), 30)
    rows = "".join(f"{format_time(time_s)},{rate}\n" for time_s, rate in [(0, 0), (421, 120), (451, 0), (600, 0)])
    (tmp_path / "rain.csv").write_text(f"timestamp,rain_mm_per_h\n{rows}")
    [member] = run_part(tmp_path, "whole", 0, 600, "rainfall = 'rain.csv'\ninfiltration_mm_per_h = 60")
    assert member["stored_volume_m3"] == pytest.approx(0.0005 * 1230**2, rel=1e-3)


def run_part(directory, name, start_s, duration_s, settings, mode=SEQUENTIAL):
    """Returns the summary of each member."""
    period = f"start_time = {format_time(start_s)}\nduration_s = {duration_s}"
    (directory / f"{name}.toml").write_text(f"terrain = 'terrain.tif'\n{period}\n{settings}")
    run_forecasts([directory / f"{name}.toml"], directory / name, *mode)
    return json.loads((directory / name / "summary.json").read_text())["members"]


def test_state_within_a_round_is_refused_if_its_format_version_is_damaged(tmp_path):
    run_part(tmp_path, "first", 0, 47, f"save_state_at = 47\n{write_rapid_flood(tmp_path, 0)}")
    [state] = (tmp_path / "first").glob("state*")
    state.write_bytes(b"flood state 3" + state.read_bytes()[13:])
    with pytest.raises(AssertionError, match="exited 1.*the file is damaged"):
        run_part(tmp_path, "second", 47, 60, "initial_state = 'first'\nrainfall = 'series.csv'\nmax_gap_s = 1800")


def test_saving_a_state_changes_no_result(tmp_path):
    settings = write_rapid_flood(tmp_path, 0)
    expected = run_part(tmp_path, "plain", 0, 700, settings)
    assert run_part(tmp_path, "saving", 0, 700, f"save_state_at = 347\n{settings}", LOCAL) == expected


@pytest.mark.parametrize(
    "next_settings",
    [
        "",
        "steps_per_round = 2",
        "infiltration_mm_per_h = 2500\nmanning_n = 1",
        "closed_edges = ['west', 'east', 'north', 'south']",
        "stage = [{edge = 'south', file = 'surge.csv'}]\nclosed_edges = ['west', 'east', 'north']",
    ],
)
def test_any_scenario_starts_with_the_water_of_a_state_within_a_step(tmp_path, next_settings):
    write_rapid_flood(tmp_path, 0)
    (tmp_path / "surge.csv").write_text("time_s,rain_mm_per_h,level_m\n0,36,30\n100,36,30\n")
    sources = "rainfall = 'series.csv'\nmax_gap_s = 1800\ninflow = [{point = [700, 100], file = 'series.csv'}]"
    [first] = run_part(tmp_path, "first", 0, 647, f"save_state_at = 647\nriver_outlets = []\n{sources}")
    settings = f"initial_state = 'first'\nsave_state_at = 1\ntile_size = 16\nrainfall = 'surge.csv'\n{next_settings}"
    [second] = run_part(tmp_path, "second", 647, 100, settings)
    assert second["initial_volume_m3"] == first["stored_volume_m3"]
    assert second["rain_volume_m3"] == pytest.approx(0.001 * 1440**2, rel=2e-4)
    assert (second["restart_count"] > 0) == ("stage" in next_settings)
    compare_local_with_sequential([tmp_path / "second.toml"], tmp_path)


@mark_known_bug("split-forecast-unaligned-time")
def test_split_within_an_unstable_round_has_the_same_peaks(tmp_path):
    elevations_m = 0.5 * draw_relief(numpy.random.RandomState(0), 24)
    elevations_m[4:7, 4:7] = 30
    elevations_m[5, 5] = 0  # The first inflow fills this pit by 5 m a minute.
    write_elevations(tmp_path, elevations_m, 10)
    (tmp_path / "series.csv").write_text("time_s,discharge_m3_per_s\n0,8\n300,8\n")
    settings = (
        "inflow = [{point = [55, 185], file = 'series.csv'}, {point = [155, 85], file = 'series.csv'}]\n"
        "steps_per_round = 64\nclosed_edges = ['west', 'east', 'north', 'south']"
    )
    difference_m = measure_difference_m(tmp_path, settings, [0, 30, 120])
    verify_promise(difference_m <= 0.01, f"peak depths differ by {difference_m} m")


@pytest.mark.parametrize("save_time_s", [290.1, 540])
def test_state_keeps_its_volume_when_the_next_scenario_differs(tmp_path, save_time_s):
    write_elevations(tmp_path, numpy.zeros((16, 16)), 10)
    (tmp_path / "series.csv").write_text("time_s,rain_mm_per_h,discharge_m3_per_s\n0,360,20\n600,360,20\n")
    basin = "terrain = 'terrain.tif'\nmembers = 1\nclosed_edges = ['west', 'east', 'north', 'south']\n"
    basin += "duration_s = 600\nstart_time = "
    sources = "rainfall = 'series.csv'\ninflow = [{point = [85, 85], file = 'series.csv'}]"
    (tmp_path / "first.toml").write_text(f"{basin}{format_time(0)}\nsave_state_at = {save_time_s}\n{sources}")
    run_forecasts([tmp_path / "first.toml"], tmp_path / "first", *SEQUENTIAL)
    [state] = (tmp_path / "first").glob("state*")
    (tmp_path / "dry.csv").write_text("time_s,rain_mm_per_h\n0,0\n")
    save_time = (START_TIME + datetime.timedelta(seconds=save_time_s)).isoformat()
    (tmp_path / "next.toml").write_text(f"{basin}{save_time}Z\nrainfall = 'dry.csv'\ninitial_state = '{state}'")
    run_forecasts([tmp_path / "next.toml"], tmp_path / "next", *SEQUENTIAL)
    mean_depth_m = save_time_s * (1e-4 + 20 / 160**2)
    assert gdal.Open(str(tmp_path / "next" / "depth_max.tif")).ReadAsArray().mean() >= mean_depth_m - 0.001


@pytest.mark.parametrize("time_s", [10, 120])
def test_short_forecast_with_a_dry_member_saves_the_same_state_in_all_modes(tmp_path, time_s):
    for name, rate in [("dry", 0), ("wet", 100)]:
        (tmp_path / f"{name}.csv").write_text(f"time_s,rain_mm_per_h\n0,{rate}\n300,0\n")
    (tmp_path / "short.toml").write_text(
        "terrain = {columns = 60, rows = 60, cell_size_m = 30}\nrainfall = ['dry.csv', 'wet.csv']\nmembers = 2\n"
        f"tile_size = 32\nstart_time = {format_time(0)}\nduration_s = {time_s}\nsave_state_at = {time_s}"
    )
    compare_local_with_sequential([tmp_path / "short.toml"], tmp_path)
