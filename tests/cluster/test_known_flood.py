"""Open bugs of neap-flood."""

import numpy

from flood_files import run_basin, write_level_terrain
from known_bugs import mark_known_bug, verify_promise
from test_flood import SEQUENTIAL, run_forecasts, write_terrain
from test_flood_alerts import collect_after_recovery
from test_flood_inputs import read_rows
from test_flood_publication import detach_without_cluster, write_tiny_scenario
from test_flood_results import collect_forecasts, detach_forecasts, read_raster


@mark_known_bug("known-n18-unknown-later-run")
def test_collect_refuses_a_forecast_whose_successor_failed_on_another_machine(cluster, tmp_path):
    scenario = write_tiny_scenario(tmp_path)
    detach_forecasts(cluster, scenario)
    detach_without_cluster(cluster, scenario, tmp_path / "other-machine")
    result = collect_forecasts(cluster, tmp_path / "output", expected_exit_code=None)
    verify_promise(result.returncode == 1, "collect published the earlier forecast")


@mark_known_bug("collect-refuses-surviving-forecast")
def test_collect_writes_a_forecast_whose_attempt_item_is_lost(start_cluster, tmp_path):
    # The placement of shards is random, and the lost ones may hold no attempt item.
    for index in range(4):
        (tmp_path / str(index)).mkdir()
        cluster, forecasts = collect_after_recovery(start_cluster, tmp_path / str(index))
        names = [f"flood/attempt/{report['name']}" for _, report in forecasts]
        if any("was lost" in cluster.run_neap("get", name, expected_exit_code=None).stderr for name in names):
            break
    else:
        raise AssertionError("no recovery lost an attempt item")
    verify_promise(all("error" not in report for _, report in forecasts), "collect refused a surviving forecast")


@mark_known_bug("known-n15-undetectable-damage")
def test_xyz_grid_that_lacks_its_last_rows_is_refused(tmp_path):
    write_level_terrain(tmp_path / "terrain.xyz", driver="XYZ")
    (tmp_path / "terrain.xyz").write_text("".join((tmp_path / "terrain.xyz").read_text().splitlines(True)[:300]))
    (tmp_path / "rain.csv").write_text("time_s,rain_mm_per_h\n0,10\n")
    report = run_basin(tmp_path, "rainfall = 'rain.csv'", "terrain.xyz", None)
    verify_promise("error" in report, "15 of 20 rows were accepted")


def compute_peaks_m(directory, settings):
    (directory / "a.toml").write_text(f"terrain = 'terrain.asc'\n{settings}")
    run_forecasts([directory / "a.toml"], directory / "output", *SEQUENTIAL)
    return read_raster(directory / "output" / "depth_max.tif")


@mark_known_bug("known-n16-oblique-channels")
def test_oblique_channel_near_critical_flow_has_normal_depth(tmp_path):
    """The channel is 35 m wide at 35 degrees, and its normal depth of 3 m has a Froude number of 0.86."""
    angle, slope = numpy.radians(35), 0.0005

    def get_elevation_m(column, row):
        is_bank = abs((row - 10) * numpy.cos(angle) - column * numpy.sin(angle)) > 1.75
        return 100 - 10 * slope * (column * numpy.cos(angle) + (row - 10) * numpy.sin(angle)) + 8 * is_bank

    write_terrain(tmp_path / "terrain.asc", 300, 230, get_elevation_m)
    discharge, level_m = 35 * 3 ** (5 / 3) * slope**0.5 / 0.01, get_elevation_m(299, 219)
    rows = f"0,0,{level_m - 0.1}\n1800,{discharge},{level_m + 3}\n9000,{discharge},{level_m + 3}\n"
    (tmp_path / "river.csv").write_text(f"time_s,discharge_m3_per_s,level_m\n{rows}")
    settings = "duration_s = 6000\nmanning_n = 0.01\nclosed_edges = ['west', 'east', 'north', 'south']\n"
    settings += "inflow = [{line = [[5, 2175], [5, 2215]], file = 'river.csv'}]\n"
    settings += "stage = [{line = [[2995, 65], [2995, 145]], file = 'river.csv'}]\n"
    compute_peaks_m(tmp_path, settings + "gauge = [{name = 'upper reach', point = [605, 1775]}]")
    depth_m = float(read_rows(tmp_path / "output" / "gauges.csv")[-1]["depth_m"])
    assert depth_m > 2.7
    verify_promise(depth_m < 3.3, f"the depth is {depth_m} m")


@mark_known_bug("known-n17-wave-front")
def test_supercritical_flow_on_a_plane_has_normal_depth(tmp_path):
    """The normal depth of 1 m2/s on this slope of 5% is 0.23 m, and the critical depth is 0.47 m."""
    write_terrain(tmp_path / "terrain.asc", 60, 3, lambda column, _: 100 - 0.5 * column)
    (tmp_path / "inflow.csv").write_text("time_s,discharge_m3_per_s\n0,0\n600,30\n1200,30\n")
    settings = "duration_s = 1200\nmanning_n = 0.02\nclosed_edges = ['north', 'south']\n"
    depth_m = compute_peaks_m(tmp_path, settings + "inflow = [{edge = 'west', file = 'inflow.csv'}]")[1, 30]
    assert depth_m > 0.21
    verify_promise(depth_m < 0.26, f"the depth is {depth_m} m")


@mark_known_bug("known-n17-wave-front")
def test_slow_wave_over_a_rough_plane_has_its_front_within_30_m(tmp_path):
    write_terrain(tmp_path / "terrain.asc", 250, 3, lambda *_: 0)
    rows = (f"{time_s},{(7 / 3 * 0.025**2 * 0.25 * time_s) ** (3 / 7):.6f}\n" for time_s in range(0, 7201, 10))
    (tmp_path / "stage.csv").write_text(f"time_s,level_m\n{''.join(rows)}")
    settings = "duration_s = 7200\nmanning_n = 0.1\nclosed_edges = ['north', 'south']\n"
    front_m = (
        10 * (compute_peaks_m(tmp_path, settings + "stage = [{edge = 'west', file = 'stage.csv'}]")[1] > 0.01).sum()
    )
    assert front_m >= 1770
    verify_promise(front_m <= 1830, f"the front is at {front_m} m instead of 1800 m")
