"""A forecast's report in a real browser, and its gauges as NetCDF."""

import numpy
import pytest
import xarray
from osgeo import gdal
from selenium.webdriver.common.by import By

from browser import emulate_phone, list_clipped_texts
from commands import run_command
from flood_files import write_level_terrain
from test_flood import SEQUENTIAL, compare_local_with_sequential, run_forecasts, write_scenario
from test_flood_inputs import GAUGE_NAME, read_rows

# In UTM zone 32 at 70 N and 12 E, where true north is 2.8 degrees anticlockwise from the y axis.
WEST_M, SOUTH_M = 614_000, 7_768_000


def write_valley_scenario(directory, is_south_first=False, **settings):
    """The terrain spans 1,200 by 800 m."""
    rows, columns = numpy.mgrid[0:80, 0:120]
    elevations_m = 100 + 0.1 * abs(columns - 60) - 0.02 * rows
    terrain = gdal.GetDriverByName("GTiff").Create(str(directory / "valley.tif"), 120, 80, 1, gdal.GDT_Float32)
    terrain.SetGeoTransform([WEST_M, 10, 0, *([SOUTH_M, 0, 10] if is_south_first else [SOUTH_M + 800, 0, -10])])
    terrain.SetProjection("EPSG:32632")
    terrain.WriteArray(elevations_m[::-1] if is_south_first else elevations_m)
    del terrain
    line = [[WEST_M + 900, SOUTH_M + 505], [WEST_M + 300, SOUTH_M + 505]]
    return write_scenario(
        directory,
        "valley",
        rain_rows="0,60\n1800,150\n3600,0\n5400,0\n7200,0",
        terrain=directory / "valley.tif",
        start_time="2027-01-09T00:10:00+01:00",
        duration_s=7200,
        gauge=f"[{{name = '0731', point = {[WEST_M + 605, SOUTH_M + 205]}}}, {{name = '{GAUGE_NAME}', line = {line}}}]",
        **settings,
    )


@pytest.mark.parametrize("is_south_first", [False, True])
def test_report_locates_its_maps_and_times_and_fits_a_phone(tmp_path, browser, is_south_first):
    run_forecasts([write_valley_scenario(tmp_path, is_south_first)], tmp_path / "output", *SEQUENTIAL)
    emulate_phone(browser)
    browser.get((tmp_path / "output" / "report.html").as_uri())
    figure = browser.find_element(By.TAG_NAME, "figure")
    image = figure.find_element(By.CLASS_NAME, "map").rect
    metres_per_px = 1200 / image["width"]

    def measure_coordinates(element):
        box = browser.execute_script("return arguments[0].getBoundingClientRect()", element)
        x_px, y_px = box["x"] + box["width"] / 2 - image["x"], box["y"] + box["height"] / 2 - image["y"]
        return WEST_M + x_px * metres_per_px, SOUTH_M + 800 - y_px * metres_per_px

    for axis, class_name in enumerate(["from-left", "from-bottom"]):
        lines = figure.find_elements(By.CLASS_NAME, class_name)
        labels = [float(line.get_attribute("textContent")) for line in lines]
        assert len(labels) >= 2 and [measure_coordinates(line)[axis] for line in lines] == pytest.approx(labels, abs=6)
    marker = figure.find_element(By.CSS_SELECTOR, ".map .marker")
    assert measure_coordinates(marker) == pytest.approx((WEST_M + 605, SOUTH_M + 205), abs=6)
    assert figure.find_element(By.CLASS_NAME, "scale-bar").rect["width"] * metres_per_px == pytest.approx(200, abs=4)
    assert all(text in figure.text for text in ("200 m", "1 0731", f"2 {GAUGE_NAME}"))
    assert figure.find_element(By.CSS_SELECTOR, ".north svg").value_of_css_property("rotate") == "-3deg"
    assert "WGS 84 / UTM zone 32N" in browser.find_element(By.TAG_NAME, "body").text

    labels = [label.text for label in browser.find_element(By.CLASS_NAME, "plot").find_elements(By.TAG_NAME, "text")]
    assert labels[labels.index("UTC") :] == ["UTC", "23:30", "08 Jan", "00:00", "09 Jan", "00:30", "01:00"]
    assert list_clipped_texts(browser, "th, td, figcaption, .legend span, .coordinate span, .plot text") == []


def test_gauge_netcdf_has_the_series_with_timestamps_and_unchanged_ids(tmp_path):
    compare_local_with_sequential([write_valley_scenario(tmp_path)], tmp_path)
    with xarray.open_dataset(tmp_path / "local" / "gauges.nc") as dataset:
        assert dataset.featureType == "timeSeries" and dataset.station_id.cf_role == "timeseries_id"
        # cdo skips the data variables otherwise.
        assert dataset.water_depth.CDI_grid_type == "unstructured" and "positive" not in dataset.z.attrs
        assert dataset.station_id.values.tolist() == ["0731", GAUGE_NAME]
        assert all({"standard_name", "units"} <= set(dataset[name].attrs) for name in [*dataset.data_vars, "x", "y"])
        assert dataset.analysis_time.values == [numpy.datetime64("2027-01-08T23:10")]
        assert (dataset.x[0], dataset.y[0]) == (WEST_M + 605, SOUTH_M + 205)
        assert (dataset.lon.values[0], dataset.lat.values[0]) == pytest.approx((12, 70), abs=0.01)
        table = dataset.squeeze("analysis_time").to_dataframe(dim_order=["stations", "realization", "time"])
    rows = read_rows(tmp_path / "local" / "gauges.csv")
    assert [(str(member), f"{time.isoformat()}Z") for _, member, time in table.index] == [
        (row["member"], row["timestamp"]) for row in rows
    ]
    for name, column in [("water_depth", "depth_m"), ("water_level", "level_m"), ("discharge", "discharge_m3_per_s")]:
        numpy.testing.assert_allclose(table[name], [float(row[column] or "nan") for row in rows], atol=1e-4)
    assert table.discharge.max() > 1


@pytest.mark.parametrize("system", ["EPSG:32632", ""])
def test_cdo_reads_the_members_as_levels(tmp_path, system):
    scenario = write_valley_scenario(tmp_path, members=5)
    gdal.Open(str(tmp_path / "valley.tif"), gdal.GA_Update).SetProjection(system)
    run_forecasts([scenario], tmp_path / "output", *SEQUENTIAL)
    result = run_command("cdo", "-s", "showlevel", "-selname,water_depth", tmp_path / "output" / "gauges.nc")
    assert result.stdout.decode().split() == list("01234")


def test_gauge_netcdf_is_written_for_a_local_coordinate_system(tmp_path):
    scenario = write_valley_scenario(tmp_path)
    gdal.Open(str(tmp_path / "valley.tif"), gdal.GA_Update).SetProjection('LOCAL_CS["site",UNIT["metre",1]]')
    run_forecasts([scenario], tmp_path / "output", *SEQUENTIAL)
    with xarray.open_dataset(tmp_path / "output" / "gauges.nc") as dataset:
        assert dataset.x[0] == WEST_M + 605 and "lon" not in dataset


def open_report(directory, browser, scenario):
    run_forecasts([scenario], directory / "output", *SEQUENTIAL)
    emulate_phone(browser)
    browser.get((directory / "output" / "report.html").as_uri())


def test_plot_and_times_agree_with_the_warnings_at_a_long_output_interval(tmp_path, browser):
    scenario = write_valley_scenario(tmp_path)
    scenario.write_text(scenario.read_text() + "\noutflow_interval_s = 5400")
    open_report(tmp_path, browser, scenario)
    warning = read_rows(tmp_path / "output" / "warnings.csv")[0]
    samples_m = [float(row["depth_m"]) for row in read_rows(tmp_path / "output" / "gauges.csv")]
    assert max(samples_m) < 0.8 * float(warning["max_depth_m"])
    plot = browser.find_element(By.CLASS_NAME, "plot")
    ticks = [(float(text.get_attribute("y")), float(text.text)) for text in plot.find_elements(By.CSS_SELECTOR, "[dx]")]
    top = min(
        browser.execute_script("return arguments[0].getBBox().y", line)
        for line in plot.find_elements(By.TAG_NAME, "polyline")
    )
    assert numpy.interp(top, *zip(*sorted(ticks))) == pytest.approx(float(warning["max_depth_m"]), abs=0.005)
    assert "08 Jan 2027 23:10 UTC to 09 Jan 2027 00:40 UTC" in browser.find_element(By.TAG_NAME, "table").text
    assert list_clipped_texts(browser, "th, td") == []


def test_marker_leaves_the_map_under_it_visible(tmp_path, browser):
    open_report(tmp_path, browser, write_valley_scenario(tmp_path))
    image = browser.find_element(By.CLASS_NAME, "map")
    marker = image.find_element(By.CLASS_NAME, "marker")
    x, y = (
        marker.rect[start] + marker.rect[size] / 2 - image.rect[start]
        for start, size in [("x", "width"), ("y", "height")]
    )

    def read_pixels_at_gauge():
        image.screenshot(str(tmp_path / "map.png"))
        screenshot = gdal.Open(str(tmp_path / "map.png"))
        scale = screenshot.RasterXSize / image.rect["width"]
        return screenshot.ReadRaster(*(round(scale * value) for value in (x - 3, y - 3, 6, 6)))

    pixels = read_pixels_at_gauge()
    browser.execute_script("arguments[0].remove()", marker)
    assert pixels == read_pixels_at_gauge()


def test_label_of_a_flat_map_stays_below_its_caption(tmp_path, browser):
    write_level_terrain(tmp_path / "tile.tif", origin=(WEST_M, SOUTH_M))
    bounds = [WEST_M, SOUTH_M + 400, WEST_M + 15_000, SOUTH_M]
    gdal.Translate(str(tmp_path / "flat.tif"), str(tmp_path / "tile.tif"), outputBounds=bounds)
    open_report(tmp_path, browser, write_scenario(tmp_path, "flat", terrain=tmp_path / "flat.tif"))
    caption, label = (
        browser.execute_script("return document.querySelector(arguments[0]).getBoundingClientRect()", selector)
        for selector in ("figcaption", ".from-bottom span")
    )
    assert label["top"] >= caption["bottom"]
