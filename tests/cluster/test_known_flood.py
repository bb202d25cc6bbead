"""Open bugs of neap-flood."""

import numpy
from osgeo import gdal

from commands import NEAP_FLOOD
from known_bugs import mark_known_bug, poll_condition, verify_promise
from test_flood import SEQUENTIAL, format_generated_terrain, run_forecasts, write_scenario


def write_elevations(directory, elevations_m, cell_size_m):
    row_count, column_count = elevations_m.shape
    path = str(directory / "terrain.tif")
    raster = gdal.GetDriverByName("GTiff").Create(path, column_count, row_count, 1, gdal.GDT_Float32)
    raster.SetGeoTransform([0, cell_size_m, 0, row_count * cell_size_m, 0, -cell_size_m])
    raster.GetRasterBand(1).WriteArray(elevations_m)


def run_scenario(directory, name, settings):
    """Returns the output directory."""
    scenario = directory / f"{name}.toml"
    scenario.write_text(f"terrain = 'terrain.tif'\n{settings}")
    run_forecasts([scenario], directory / name, *SEQUENTIAL)
    return directory / name


@mark_known_bug("split-forecast-rain-only")
def test_split_forecast_on_steep_terrain_has_the_same_peaks(tmp_path):
    rows, columns = numpy.mgrid[:120, :120]
    roughness_m = numpy.random.RandomState(0).normal(size=rows.shape)
    for axis in (0, 0, 1, 1):
        roughness_m = numpy.roll(roughness_m, 1, axis) + 2 * roughness_m + numpy.roll(roughness_m, -1, axis)
    roughness_m = numpy.round(3 * roughness_m / roughness_m.std())
    write_elevations(tmp_path, 1000.0 - 5 * rows + 5 * abs(columns - 60) + roughness_m, 90)
    rates = {"00:00": 20, "00:30": 100, "01:00": 40, "01:30": 0}
    series = "".join(f"2027-01-01T{time}Z,{rate}\n" for time, rate in rates.items())
    (tmp_path / "rain.csv").write_text(f"timestamp,rain_mm_per_h\n{series}")

    def compute_peaks_m(name, start_time, settings):
        settings = f"rainfall = 'rain.csv'\nstart_time = 2027-01-01T{start_time}:00Z\n{settings}"
        return gdal.Open(str(run_scenario(tmp_path, name, settings) / "depth_max.tif")).ReadAsArray()

    expected_m = compute_peaks_m("whole", "00:00", "duration_s = 7200")
    first_m = compute_peaks_m("first", "00:00", "duration_s = 4200\nsave_state_at = 4200")
    second_m = compute_peaks_m("second", "01:10", "duration_s = 3000\ninitial_state = 'first'")
    difference_m = abs(numpy.maximum(first_m, second_m) - expected_m).max()
    verify_promise(difference_m <= 0.01, f"peak depths differ by {difference_m} m")


def verify_failure_is_listed(cluster):
    is_listed = poll_condition(lambda: b"1 failed" in cluster.run_neap("status").stdout, 5)
    verify_promise(is_listed, f"status counts no failed forecast: {cluster.run_neap('status').stdout}")


@mark_known_bug("refused-detach-is-invisible")
def test_refused_detached_run_is_listed_as_failed(start_cluster, tmp_path):
    cluster = start_cluster(2)
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(16, 16))
    result = cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach", "--deadline", "x", expected_exit_code=None)
    assert result.returncode != 0 and "deadline" in result.stderr
    verify_failure_is_listed(cluster)


@mark_known_bug("failed-collect-shown-as-succeeded")
def test_forecast_that_collect_cannot_write_is_listed_as_failed(start_cluster, tmp_path):
    cluster = start_cluster(2)
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(16, 16))
    cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    result = cluster.run_command(NEAP_FLOOD, "collect", "--output-dir", scenario / "output", expected_exit_code=1)
    assert "Not a directory" in result.stderr
    verify_failure_is_listed(cluster)
