"""A continued forecast takes the time steps of an unsplit one, so even rapidly varied flow has the same depths."""

import datetime

import numpy
import pytest
from osgeo import gdal

from test_flood import LOCAL, SEQUENTIAL, compare_local_with_sequential, read_members, run_forecasts
from test_flood_publication import read_files
from test_flood_results import collect_forecasts, detach_forecasts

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


@pytest.mark.parametrize("seed", range(3))
def test_split_between_two_multiples_of_five_minutes_has_the_same_peaks(tmp_path, seed):
    assert measure_difference_m(tmp_path, write_rapid_flood(tmp_path, seed), [0, 347, 1800]) <= 0.01


@pytest.mark.parametrize("seed", [*range(6), 35, 36, 133, 149])
def test_chain_that_is_split_at_random_times_has_the_peaks_of_one_run(tmp_path, seed):
    times_s = [0, *sorted(numpy.random.RandomState(seed).choice(range(1, 1800), 3, replace=False).tolist()), 1800]
    assert measure_difference_m(tmp_path, write_rapid_flood(tmp_path, seed), times_s) <= 0.01


def write_part(directory, start_s, end_s, settings):
    settings = "initial_state = 'states'\n" * (start_s > 0) + settings
    period = f"start_time = {format_time(start_s)}\nduration_s = {end_s - start_s}\nsave_state_at = {end_s - start_s}"
    (directory / "part.toml").write_text(f"terrain = 'terrain.tif'\n{period}\n{settings}")
    return directory / "part.toml"


def test_replay_gives_the_same_files_in_all_modes(tmp_path, cluster):
    settings = write_rapid_flood(tmp_path, 4) + "\ndrainage_mm_per_h = 90\ngauge = [{name = 'a', point = [700, 1000]}]"
    for start_s, end_s in [(0, 71), (71, 250), (250, 577), (577, 1000)]:
        scenario = write_part(tmp_path, start_s, end_s, settings)
        compare_local_with_sequential([scenario], tmp_path / str(start_s))
        collect_forecasts(cluster, tmp_path / "states", *detach_forecasts(cluster, scenario))
        assert read_files(tmp_path / str(start_s) / "local").items() <= read_files(tmp_path / "states").items()


def test_replay_uses_the_inputs_of_the_earlier_forecast_and_is_omitted_from_the_results(tmp_path):
    """The basin gains 0.1 mm/s from rain and as much from an inflow, and loses 0.05 mm/s."""
    write_elevations(tmp_path, numpy.zeros((10, 10)), 10)
    (tmp_path / "wet.csv").write_text("time_s,rain_mm_per_h,discharge_m3_per_s\n0,360,1\n1190,360,1\n")
    (tmp_path / "dry.csv").write_text("time_s,rain_mm_per_h,discharge_m3_per_s\n0,0,0\n100,0,0\n")
    for start_s, end_s, name in [(0, 1190, "wet.csv"), (1190, 1290, "dry.csv")]:
        settings = f"rainfall = '{name}'\ninflow = [{{edge = 'west', file = '{name}'}}]\ndrainage_mm_per_h = 180\n"
        settings += "closed_edges = ['west', 'east', 'north', 'south']"
        run_forecasts([write_part(tmp_path, start_s, end_s, settings)], tmp_path / "states", *SEQUENTIAL)
    [member] = read_members(tmp_path / "states")
    volumes_m3 = [member[f"{name}_volume_m3"] for name in ("initial", "rain", "inflow", "stored")]
    assert volumes_m3[-1] == pytest.approx(1735, abs=0.1)
    # The round that contains time 0 has the mean rates of its 75 s.
    assert volumes_m3[:-1] == pytest.approx([1785, 0, 0], abs=20)
