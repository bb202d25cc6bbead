"""A CSV series is read as its author meant it, or refused with its line."""

import numpy
import pytest

from flood_files import measure_rain_mm, run_basin, write_level_terrain, write_variables

RAIN = "rainfall = 'series.csv'"
STAGE = "stage = [{edge = 'west', file = 'series.csv'}]"
INFLOW = "inflow = [{edge = 'west', file = 'series.csv'}]"
REMARKS = "time_s,rain_mm_per_h,remark\n"
TIMESTAMPS = "timestamp,rain_mm_per_h\n"


def run_series(directory, text, settings, exit_code):
    write_level_terrain(directory / "terrain.tif")
    (directory / "series.csv").write_text(text, encoding="utf-8")
    return run_basin(directory, settings, exit_code=exit_code)


def format_series(column, values):
    rows = (f"{600 * index},{value}\n" for index, value in enumerate(values) if value is not None)
    return f"time_s,{column}\n{''.join(rows)}"


@pytest.mark.parametrize(
    "text",
    [
        "time_s,timestamp,rain_mm_per_h\n0,2027-01-13T05:00Z,70\n3600,2027-01-13T06:00Z,10\n7200,2027-01-13T07:00Z,40",
        REMARKS + '0,10,"cleaned,\n""new"" funnel\n\n2 bolts"\n3600,40,\n',
        REMARKS + '0,10,"C:\\"\n3600,40,5" funnel\n',
        'time_s,funnel,rim,rain_mm_per_h,wind\n0,5",6",10,3\n3600,5",6",40,3\n',
        "time_s,rain_mm_per_h,wind,remark\n0,10.0,3.5,a\n3600,40.0,3.5\n7200,0.0,,b\n",
        "time_s,rain_mm_per_h,total_mm\n0,10.0\n3600,40.0\n7200,0.0,50.0\n",
        "time_s,timestamp,rain_mm_per_h\n0,0600,10\n3600,0700,40\n",
        "time_s,timestamp,rain_mm_per_h\n0,06:00,10\n3600,07:00,40\n",
        REMARKS + "0,10.0,1,\n3600,40,1,\n",
        '"A title\n"remark\n(free text)",time_s,"Rain\n(mm/h)"\n"a\nb",0,10\n,3600, "40" \n',
        TIMESTAMPS + "2027-01-13 02:00-04:00,10\n2027-01-13 02:00-05:00,40\n",
        TIMESTAMPS + "2027-01-13T06Z,10\n2027-01-13T07Z,40\n",
        TIMESTAMPS + "2027-01-13 07:00 GMT+1,10\n2027-01-13 08:00 GMT+1,40\n",
        TIMESTAMPS + "2027-01-12 24:00-06:00,10\n2027-01-13 01:00-06:00,40\n",
        TIMESTAMPS + "2027-01-13 01:00-05:00,10\n2027-01-13 03:00-04:00,40\n",
    ],
)
def test_series_gives_the_same_rain(tmp_path, text):
    report = run_series(tmp_path, text, f"start_time = 2027-01-13T06:00:00Z\n{RAIN}", 0)
    assert (report["max_depth_m"], report["warnings"]) == (pytest.approx(0.05, abs=1e-4), [])


@pytest.mark.parametrize(
    "settings, text, expected_text",
    [
        (RAIN, REMARKS + "0,0.0,start\n3600,1,250,\n", ":3: the row has 4 fields, but the header has 3"),
        (RAIN, REMARKS + "0,12,5,\n3600,7,5,\n", ":2: the row has 4 fields, but the header has 3"),
        (RAIN, REMARKS + "0,9.0,3.5\n1800,3.5\n3600,9.0,3.5\n", ":3: the row has 2 fields, but another row has 3"),
        (RAIN, "time_s;rain_mm_per_h;a;b\n0;9;3,5;1\n1800;3,5;1\n3600;9;3,5;1\n", ":3: the row has 3 fields"),
        (RAIN, REMARKS + "0,0\n3600,1,250\n", ":3: the row has 3 fields, but another row has 2"),
        (RAIN, REMARKS + '0,10,"\n1800,90,"\n3600,10,\n', ":2: a quoted field includes the following rows"),
        (RAIN, REMARKS + '0,10,"a\nb"\n3600,,\n', ":4: rain_mm_per_h is missing"),
        (RAIN, REMARKS + "0,10,a\n1800,20,b\n3600,3", ":4: the file appears to be truncated"),
        (RAIN, REMARKS + '"0","10"\n"3600","3', ":3: the file is truncated"),
        (RAIN, format_series("rain_mm_per_h", [0.25] * 12)[:-2], "truncated within its last value"),
        (RAIN, "time_s,rain_mm_per_h,Rain (mm/h)\n0,1,2\n", "more than one column"),
        (RAIN, TIMESTAMPS + "13/01/2027 06:00-07:00,1\n13/01/2027 07:00-08:00,2\n", "a range of times"),
        (RAIN, TIMESTAMPS + "2027-01-13 15:00-16:00,1\n", ':2: timestamp "2027-01-13 15:00-16:00" is not'),
        (RAIN, format_series("rain_mm_per_h", [5, 999.9, 20]), ':3: rain_mm_per_h "999.9" appears to mark'),
        (RAIN, format_series("rain_mm_per_h", [999.9] * 12), ':2: rain_mm_per_h "999.9" appears to mark'),
        (RAIN, format_series("rain_mm_per_h", [0, 600, 999.9]), ':4: rain_mm_per_h "999.9" appears to mark'),
        (INFLOW, format_series("discharge (m³/s)", [9999] * 13), '"9999" appears to mark'),
        (STAGE, format_series("level_m", [101, -99.0] + [101] * 11), ':3: level_m "-99.0" appears to mark'),
        (STAGE, format_series("level_m", [101, 102, 103, 102, 101, None, None, None, 101, 102, 103, 102, 101]), "gap"),
        (INFLOW, format_series("discharge (m³/s)", [1, 9999] + [1] * 11), '"9999" appears to mark'),
        (INFLOW, format_series("discharge (m²/s)", [1] * 13), "no line is a header"),
    ],
    ids=lambda text: text[-25:],
)
def test_ambiguous_series_is_refused(tmp_path, settings, text, expected_text):
    assert expected_text in run_series(tmp_path, text, settings, 1)["error"].partition("series.csv")[2]


def test_rain_that_starts_after_the_forecast_gets_a_warning(tmp_path):
    [warning] = run_series(tmp_path, "time_s,rain_mm_per_h\n3600,10\n7200,0\n", RAIN, 0)["warnings"]
    assert "no rain falls before it" in warning


def test_undeclared_marker_in_a_grid_is_refused_unless_a_total_passes_it(tmp_path):
    def measure_values(values, unit, settings=""):
        variables = {
            "time": ("time", range(5), {"units": "hours since 2027-01-13"}),
            "lat": ("lat", [49, 50, 51], {"units": "degrees_north"}),
            "lon": ("lon", [8, 9, 10], {"units": "degrees_east"}),
            "rain": ("time lat lon", numpy.multiply.outer(values, numpy.ones((3, 3))).astype("f4"), {"units": unit}),
        }
        write_variables(tmp_path / "rain.nc", variables)
        return measure_rain_mm(tmp_path, f"file = 'rain.nc'\n{settings}", [(9, 50)])[0]

    assert "999.9 appears to mark" in measure_values([1, 999.9, 2, 0, 0], "mm/h")
    assert measure_values([990, 999.9, 1000, 1005, 1010], "mm", "accumulation = 'running'") == pytest.approx(20, 0.01)
    totals = measure_values([0, 1.1, 1.0, 2.3, 2.2], "mm", "accumulation = 'running'")
    assert totals == pytest.approx(2.3, abs=0.02)
