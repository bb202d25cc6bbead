"""An inflow arrives downstream, or its scenario is refused with a location, on seeded random beds and seams."""

import csv
import json

import numpy
import pytest

from commands import run_command
from random_rivers import GENERATORS, judge_river, select_outlets
from test_flood import SEQUENTIAL, list_run_arguments

DISCHARGE = pytest.approx(20, rel=0.02)
UNDETERMINED = "does not determine whether water enters or leaves"
CHANNEL = slice(20, 24)


def make_plain(slope=0.0002):
    """Returns a plain of 10 m cells that falls to the south, with a channel that is 3 m deep."""
    elevations = numpy.repeat(50 - 10 * slope * numpy.arange(90)[:, None], 44, axis=1)
    elevations[:, CHANNEL] -= 3
    return elevations


def make_leveed_plain():
    elevations = make_plain(0.001)
    elevations[:, [19, 24]] += 1.5
    return elevations


def run_terrain(directory, elevations, settings):
    row_count, column_count = elevations.shape
    header = f"ncols {column_count}\nnrows {row_count}\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999"
    numpy.savetxt(
        directory / "terrain.asc", numpy.nan_to_num(elevations, nan=-9999), "%.4f", header=header, comments=""
    )
    (directory / "series.csv").write_text("time_s,discharge_m3_per_s,rain_mm_per_h\n0,20,10\n12000,20,10\n")
    scenario = directory / "river.toml"
    scenario.write_text(f"terrain = 'terrain.asc'\nduration_s = 12000\n{settings}")
    result = run_command(*list_run_arguments([scenario], directory / "output", *SEQUENTIAL), expected_exit_code=None)
    return json.loads(result.stdout)["forecasts"][0].get("error")


def run_with_outlets(run, elevations, is_refused, outlet_edges=("south",)):
    """Returns `run(settings)`. If `is_refused`, the settings are the error's line with the ends on `outlet_edges`."""
    result = run("")
    assert (UNDETERMINED in str(result)) == is_refused, result
    return run(select_outlets(elevations.shape, set(outlet_edges), result)) if is_refused else result


def read_last_row(path):
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))[-1]


def read_outflow_shares(directory):
    return json.loads((directory / "output/summary.json").read_text())["outflow_shares"]


def run_river(directory, elevations, inflow_row=None, settings=""):
    """Returns the final discharge in the channel's southern reach, or the error."""
    location = "edge = 'north'" if inflow_row is None else f"line = {[[x, 895 - 10 * inflow_row] for x in (185, 255)]}"
    settings += f"\ninflow = [{{{location}, file = 'series.csv'}}]"
    settings += "\ngauge = [{name = 'section', line = [[250, 100], [190, 100]]}]"
    error = run_terrain(directory, elevations, settings)
    return error or float(read_last_row(directory / "output/gauges.csv")["discharge_m3_per_s"])


def run_river_with_outlets(directory, elevations, inflow_row, is_refused):
    return run_with_outlets(lambda line: run_river(directory, elevations, inflow_row, line), elevations, is_refused)


@pytest.mark.parametrize("generator", GENERATORS)
@pytest.mark.parametrize("seed", range(16))
def test_random_river_is_right_or_is_refused_with_the_line_that_resolves_it(tmp_path, generator, seed):
    is_refused = (
        seed in {"straight": (1, 4, 7, 8, 9, 10, 11, 12, 15), "winding": (0, 1, 5, 7, 9, 10, 11, 14, 15)}[generator]
    )
    assert judge_river(tmp_path, GENERATORS[generator](seed)) == ("refused, resolved" if is_refused else "right")


@pytest.mark.parametrize("seed", [3057, 4129, 4140])
def test_refusal_also_lists_the_ends_that_an_undulation_or_a_near_inflow_would_decide(tmp_path, seed):
    assert judge_river(tmp_path, GENERATORS["straight"](seed)) == "refused, resolved"


@pytest.mark.parametrize("seed", range(20))
def test_inflow_on_an_undulating_bed_arrives_downstream(tmp_path, seed):
    random = numpy.random.RandomState(seed)
    elevations = make_plain()
    undulations = numpy.convolve(random.normal(size=97), numpy.ones(8), "valid")
    elevations[:, CHANNEL] += 0.2 * undulations[:, None] / undulations.std()
    elevations += random.normal(0, 0.02, elevations.shape)
    assert run_river_with_outlets(tmp_path, elevations, random.randint(1, 70), seed != 11) == DISCHARGE


@pytest.mark.parametrize("cell_count, rise_m", [(20, 0.02), (20, 0.003), (10, 0.02)])
def test_side_channel_that_rises_to_a_near_edge_drains_nothing(tmp_path, cell_count, rise_m):
    elevations = make_plain(0.0005)[:, : 24 + cell_count]
    elevations[30:33, 24:] = elevations[30:33, 22:23] + rise_m * numpy.arange(1, cell_count + 1)
    assert run_river_with_outlets(tmp_path, elevations, 0, rise_m * cell_count < 0.3) == DISCHARGE


@pytest.mark.parametrize("cell_count", [3, 7])
def test_each_line_of_the_refusal_of_a_short_side_channel_has_its_effect(tmp_path, cell_count):
    elevations = make_plain(0.0005)[:, : 24 + cell_count]
    elevations[30:33, 24:] = elevations[30:33, 22:23] + 0.003 * numpy.arange(1, cell_count + 1)
    elevations += numpy.random.RandomState(7).normal(0, 0.02, elevations.shape)
    _, open_line, _, closed_line, _ = run_river(tmp_path, elevations, 0).split("`")
    assert run_river(tmp_path, elevations, 0, closed_line) == DISCHARGE
    assert read_outflow_shares(tmp_path) == {"west": 0, "east": 0, "north": 0, "south": 1, "stages": 0}
    assert 1 < run_river(tmp_path, elevations, 0, open_line) < 19
    assert read_outflow_shares(tmp_path)["east"] > 0.05


def test_only_inflow_at_the_edge_decides_against_a_pool(tmp_path):
    elevations = make_plain()
    elevations[:45, CHANNEL] -= 0.8
    assert run_river(tmp_path, elevations, 3) == DISCHARGE


def test_short_side_channel_does_not_take_the_slope_of_its_river(tmp_path):
    assert judge_river(tmp_path, GENERATORS["straight"](1100)) == "refused, resolved"


def test_low_land_between_a_levee_and_a_wall_is_no_end_of_the_river(tmp_path):
    elevations = make_plain(0.001) - 2.5
    elevations[:, CHANNEL] += 2
    elevations[:, [19, 24]] += 3.5
    assert run_river(tmp_path, elevations[:, :32], 0, "closed_edges = ['north', 'west', 'east']") == DISCHARGE


def test_only_inflow_beside_the_outlet_does_not_reverse_a_river(tmp_path):
    assert judge_river(tmp_path, GENERATORS["straight"](54)) == "refused, resolved"


@pytest.mark.parametrize(
    "value, expected_text",
    [("[[205, 455]]", "not within 8 cells of an edge"), ("[205, 5]", "such as [[x, y]]"), ("[[205, -50]]", "outside")],
)
def test_invalid_river_outlets_are_refused(tmp_path, value, expected_text):
    assert expected_text in run_river(tmp_path, make_plain(), 45, f"river_outlets = {value}")


@pytest.mark.parametrize("turn_count, edge", enumerate(["south", "east", "north", "west"]))
def test_outflow_shares_name_the_edge_of_the_outlet(tmp_path, turn_count, edge):
    elevations = numpy.rot90(make_plain(0.001), turn_count)
    point = [5 * length for length in elevations.shape[::-1]]
    assert run_terrain(tmp_path, elevations, f"inflow = [{{point = {point}, file = 'series.csv'}}]") is None
    assert {name: share for name, share in read_outflow_shares(tmp_path).items() if share} == {edge: 1}
    assert f"{edge} 100.0%" in (tmp_path / "output/report.html").read_text()


def run_undulating_river(directory, seed, settings):
    """Returns the final discharge for each of two inflows in the river's last third, or the error."""
    elevations = make_plain(0.0003)
    undulations = numpy.convolve(numpy.random.RandomState(seed).normal(size=114), numpy.hanning(25), "valid")
    elevations += 0.1 * undulations[:, None] / undulations.std()
    lines = [[[x, 895 - 10 * row] for x in (185, 255)] for row in (63, 72)]
    settings += "".join(f"\n[[inflow]]\nline = {line}\nfile = 'series.csv'\n" for line in lines)
    error = run_terrain(directory, elevations, settings + "[[gauge]]\nname = 'a'\nline = [[250, 100], [190, 100]]")
    return error or float(read_last_row(directory / "output/gauges.csv")["discharge_m3_per_s"]) / 2


@pytest.mark.parametrize("seed", [*range(8), 33])
def test_position_of_inflows_does_not_overrule_a_weak_slope(tmp_path, seed):
    assert run_with_outlets(lambda line: run_undulating_river(tmp_path, seed, line), make_plain(), True) == DISCHARGE


def test_inflow_in_the_middle_of_a_level_channel_needs_a_closed_edge(tmp_path):
    error = str(run_river(tmp_path, make_plain(0), 45))
    assert UNDETERMINED in error and "(row 1, column 21)" in error
    assert run_river(tmp_path, make_plain(0), 45, "closed_edges = ['north']") == DISCHARGE
    assert run_river_with_outlets(tmp_path, make_plain(0), 45, True) == DISCHARGE


@pytest.mark.parametrize("wedge_slope", [0.02, 0.05, 0.15])
def test_edge_inflow_follows_the_terrain_behind_a_nodata_wedge(tmp_path, wedge_slope):
    elevations = make_leveed_plain()
    rows, columns = numpy.indices(elevations.shape)
    elevations[rows < wedge_slope * (columns - 5)] = numpy.nan
    assert run_river(tmp_path, elevations) == DISCHARGE


@pytest.mark.parametrize("cells, depth_m", [(numpy.s_[:, 6], 2.9), (numpy.s_[:, 6], 3.1), (numpy.s_[:5, 4:9], 7)])
def test_edge_inflow_across_a_ditch_or_a_pit_is_refused(tmp_path, cells, depth_m):
    elevations = make_leveed_plain()
    elevations[cells] -= depth_m
    assert "the inflow crosses a channel at" in str(run_river(tmp_path, elevations))
    assert run_river(tmp_path, elevations, 0) == DISCHARGE


def test_shallow_ditch_and_low_bar_are_accepted(tmp_path):
    elevations = make_leveed_plain()
    elevations[:, 6] -= 1
    elevations[:10, 21] += 0.8
    assert run_river(tmp_path, elevations) == DISCHARGE


@pytest.mark.parametrize("seed", range(12))
def test_seam_across_a_river_is_refused_with_its_location(tmp_path, seed):
    random = numpy.random.RandomState(seed)
    elevations = make_plain(0.001) + random.normal(0, 0.03, (90, 44))
    row, column = random.randint(15, 70), random.randint(4, 12)
    elevations[row - 2 : row + 5, column : column + 3] -= 4
    columns = [slice(None), slice(0, 36), slice(2, 42)][seed % 3]
    elevations[row : row + random.randint(1, 4), columns] = numpy.nan
    error = str(run_river(tmp_path, elevations, 0))
    assert "obstructs a channel" in error and f"(row {row + 1}, " in error


@pytest.mark.parametrize("seed", range(5))
def test_ragged_outline_is_no_seam(tmp_path, seed):
    random = numpy.random.RandomState(seed)
    elevations = make_plain(0.001) + random.normal(0, 0.03, (90, 44))
    elevations[numpy.arange(44) < random.randint(0, 4, (90, 1))] = numpy.nan
    assert run_river(tmp_path, elevations, 0) == DISCHARGE


@pytest.mark.parametrize("wedge_slope", [0, 0.1])
@pytest.mark.parametrize("edges", [["south", "west", "east", "north"], ["south"], ["north", "west", "east"]])
def test_closed_edge_applies_behind_a_nodata_border(tmp_path, edges, wedge_slope):
    rows, columns = numpy.indices((30, 30))
    elevations = numpy.where(rows >= 29 - wedge_slope * columns, numpy.nan, 50 - 0.05 * rows)
    assert run_terrain(tmp_path, elevations, f"rainfall = 'series.csv'\nclosed_edges = {edges}") is None
    outflow = float(list(read_last_row(tmp_path / "output/outflow.csv").values())[-1])
    assert (outflow == 0) == ("south" in edges)


def run_inflows(directory, elevations, rows, settings=""):
    """Returns the final discharge in the channel's southern reach with an inflow in each row, or the error."""
    settings += "\ngauge = [{name = 'section', line = [[250, 100], [190, 100]]}]\n"
    for row in rows:
        settings += f"[[inflow]]\nline = {[[x, 895 - 10 * row] for x in (185, 255)]}\nfile = 'series.csv'\n"
    error = run_terrain(directory, elevations, settings)
    return error or float(read_last_row(directory / "output/gauges.csv")["discharge_m3_per_s"])


@pytest.mark.parametrize("fall_per_cell_m", [0.03, 0.002])
def test_lateral_inflow_leaves_a_distributary_open(tmp_path, fall_per_cell_m):
    elevations = make_plain()
    elevations[25:29, :20] -= 3 + fall_per_cell_m * numpy.arange(20, 0, -1)
    result = run_with_outlets(
        lambda line: run_inflows(tmp_path, elevations, [0, 55], line),
        elevations,
        fall_per_cell_m < 0.01,
        {"south", "west"},
    )
    assert 0 < result < 30


def make_fork(slope, branch_row, branch_slope):
    """Returns a plain with a branch that falls to the east, or rises if `branch_slope` is negative."""
    elevations = numpy.pad(make_plain(slope), ((0, 0), (0, 50)), "edge")
    elevations[:, 24:] -= 10 * branch_slope * numpy.arange(70)
    elevations[branch_row : branch_row + 3, 24:] -= 3
    return elevations


def test_inflow_below_a_distributary_leaves_its_own_outlet_open(tmp_path):
    elevations = numpy.pad(make_plain(), ((0, 0), (0, 20)), "edge")
    elevations[:, 24:] -= 0.007 * numpy.arange(40)
    elevations[45:49, 24:] -= 3
    assert run_inflows(tmp_path, elevations, [70]) > 1


def test_both_arms_of_a_fork_above_the_inflow_drain(tmp_path):
    assert 5 < run_river(tmp_path, make_fork(0.001, 45, 0.001), 58) < 19


@pytest.mark.parametrize("row_count", [92, 100, 130])
def test_main_arm_keeps_its_share_at_a_fork_below_the_inflow(tmp_path, row_count):
    """Uniform flow in arms with slopes of 1 to 2 gives the first 1 / (1 + sqrt(2)) of the discharge."""
    rows, columns = numpy.mgrid[:row_count, :100]
    distances = numpy.minimum(abs(columns - 30), numpy.hypot(rows - 70, numpy.minimum(columns - 30, 0)))
    elevations = 20 - 0.003 * rows - 0.006 * numpy.maximum(columns - 30, 0)
    elevations += numpy.where(distances <= 1, -3, 0.01 * distances)
    settings = f"inflow = [{{point = [305, {10 * row_count - 605}], file = 'series.csv'}}]\n"
    settings += "gauge = [{name = 'a', line = [[355, 20], [255, 20]]}]\n"
    assert not run_with_outlets(
        lambda line: run_terrain(tmp_path, elevations, settings + line), elevations, row_count == 92
    )
    discharge = float(read_last_row(tmp_path / "output/gauges.csv")["discharge_m3_per_s"])
    assert discharge == pytest.approx(20 / (1 + 2**0.5), rel=0.05)


def test_short_arm_with_a_slight_fall_drains_with_or_without_a_stage(tmp_path):
    elevations = make_fork(0.0002, 60, 0.0007)
    assert 5 < run_river(tmp_path, elevations, 72) < 19
    (tmp_path / "tide.csv").write_text("time_s,level_m\n0,46\n12000,47\n")
    assert 5 < run_river(tmp_path, elevations, 72, "stage = [{edge = 'south', file = 'tide.csv'}]") < 19
    shares = read_outflow_shares(tmp_path)
    assert min(shares["east"], shares["stages"]) > 0.1 and shares["east"] + shares["stages"] == pytest.approx(1)


def test_tributary_that_is_flatter_than_its_river_leaves_the_upstream_edge_closed(tmp_path):
    assert run_river(tmp_path, make_fork(0.001, 44, -0.0005), 55, "manning_n = 0.1") == DISCHARGE


def make_confluence(slope, tributary_row, rise_per_cell_m):
    """Returns a plain with a tributary from the east, whose middle row is `tributary_row`."""
    elevations = numpy.pad(make_plain(slope), ((0, 0), (0, 20)), "edge")
    rows = slice(tributary_row - 1, tributary_row + 2)
    elevations[rows, 24:] = elevations[rows, 22:23] + rise_per_cell_m * numpy.arange(1, 41)
    return elevations


def run_point_inflows(directory, elevations, cells, settings=""):
    """Returns the final discharge in the south per inflow, with an inflow in each (row, column), or the error."""
    settings += "\ngauge = [{name = 'section', line = [[635, 100], [5, 100]]}]\n"
    for row, column in cells:
        settings += f"[[inflow]]\npoint = {[10 * column + 5, 895 - 10 * row]}\nfile = 'series.csv'\n"
    error = run_terrain(directory, elevations, settings)
    return error or float(read_last_row(directory / "output/gauges.csv")["discharge_m3_per_s"]) / len(cells)


@pytest.mark.parametrize("cells", [[(50, 22), (31, 62)], [(31, 63), (50, 22)], [(31, 62)]])
def test_inflow_of_a_tributary_above_the_rivers_inflow_arrives_downstream(tmp_path, cells):
    assert run_point_inflows(tmp_path, make_confluence(0.0005, 31, 0.04), cells) == DISCHARGE


@pytest.mark.parametrize("seed", range(32))
def test_inflows_of_a_random_river_and_its_tributary_arrive_downstream(tmp_path, seed):
    random = numpy.random.RandomState(seed)
    tributary_row = random.randint(10, 60)
    elevations = make_confluence(random.choice([0.0003, 0.0005, 0.002]), tributary_row, random.uniform(0.01, 0.08))
    elevations += random.normal(0, 0.01, elevations.shape)
    cells = [(random.randint(0, 70), 22), (tributary_row, random.randint(44, 64))]
    cells = cells[:: 1 - 2 * (seed % 2)]
    result = run_with_outlets(
        lambda line: run_point_inflows(tmp_path, elevations, cells, f"manning_n = 0.02\n{line}"),
        elevations,
        seed in (9, 21, 24, 30),
    )
    assert result == DISCHARGE


def test_tributary_of_a_river_with_a_stage_leaves_the_upstream_edge_closed(tmp_path):
    (tmp_path / "tide.csv").write_text("time_s,level_m\n0,46.8\n12000,46.8\n")
    settings = "stage = [{edge = 'south', file = 'tide.csv'}]"
    assert run_point_inflows(tmp_path, make_confluence(0.0005, 31, 0.04), [(0, 22), (31, 62)], settings) == DISCHARGE


def test_level_reach_above_a_tributary_needs_a_closed_edge(tmp_path):
    elevations = make_confluence(0.0005, 21, 0.04)
    elevations[:19] = elevations[19]
    cells = [(50, 22), (21, 63)]
    error = str(run_point_inflows(tmp_path, elevations, cells))
    assert UNDETERMINED in error and "(row 1, column 21)" in error
    assert run_point_inflows(tmp_path, elevations, cells, "closed_edges = ['north']") == DISCHARGE


def test_distributary_in_line_with_the_lower_reach_stays_open(tmp_path):
    """The river enters from the east, and divides to the north and the south."""
    elevations = make_confluence(0.0005, 15, 0.04)
    elevations[:14] = elevations[30:16:-1]
    assert 0 < run_point_inflows(tmp_path, elevations, [(15, 63), (50, 22)]) < 15


@pytest.mark.parametrize("rows", [[10, 70], [70, 10]])
def test_inflows_near_both_ends_of_a_level_channel_are_refused(tmp_path, rows):
    assert UNDETERMINED in str(run_inflows(tmp_path, make_plain(0), rows))


@pytest.mark.parametrize("seed", range(16))
def test_lateral_inflow_on_a_nearly_level_reach_leaves_the_outlet_open(tmp_path, seed):
    random = numpy.random.RandomState(seed)
    elevations = make_plain(0.00005)
    undulations = numpy.convolve(random.normal(size=97), numpy.ones(8), "valid")
    elevations[:, CHANNEL] += 0.1 * undulations[:, None] / undulations.std()
    elevations[:3, 2:5] -= 4 * (seed % 4 // 2)  # A lower point of the outline, outside the channel.
    rows = [0, random.randint(50, 75)]
    rows = rows[:: 1 - 2 * (seed % 2)]
    result = run_with_outlets(lambda line: run_inflows(tmp_path, elevations, rows, line), elevations, seed % 4 >= 2)
    assert result == pytest.approx(40, rel=0.1)


def test_stage_edge_that_omits_a_low_coast_is_refused(tmp_path):
    elevations = numpy.ones((30, 30))
    elevations[-2:] = elevations[-8:, 12:] = numpy.nan
    (tmp_path / "tide.csv").write_text("time_s,level_m\n0,0\n12000,2\n")
    settings = "stage = [{edge = 'south', file = 'tide.csv'}]"
    assert "omits the terrain below the stage" in str(run_terrain(tmp_path, elevations, settings))
    elevations[:, 12:] += 2
    assert run_terrain(tmp_path, elevations, settings) is None


def test_pool_and_dry_side_channel_do_not_reverse_a_river(tmp_path):
    rows, columns = numpy.indices((90, 44))
    distances = numpy.maximum(abs(columns - 21.5) - 1.5, 0)
    elevations = make_plain() + 0.05 * distances - 0.4 * (distances == 0) * numpy.exp(-(((rows - 7) / 7) ** 2))
    elevations[68:71, 24:] -= 3
    assert UNDETERMINED in str(run_river(tmp_path, elevations, 63))


def test_pool_and_mound_do_not_reverse_a_river(tmp_path):
    elevations = make_plain()
    elevations[:, CHANNEL] -= numpy.linspace(0.5, 0, 90)[:, None]
    elevations[43:46, 27:30] += 1
    assert UNDETERMINED in str(run_river(tmp_path, elevations, 12))


@pytest.mark.parametrize("seed", range(24))
def test_inflow_in_a_wide_or_winding_river_arrives_downstream_or_is_refused(tmp_path, seed):
    """The odd seeds have pools. In six others, the thalweg's crossings are as deep as the whole fall of 0.18 m."""
    is_refused = seed % 2 == 1 or seed in (4, 6, 10, 12, 16, 20)
    random = numpy.random.RandomState(seed)
    rows, columns = numpy.mgrid[:90, :70]
    inflow_row, half_width = random.randint(5, 50), random.choice([2, 6, 16])
    centres = 25 + random.choice([0, 20]) * numpy.exp(-(((rows - inflow_row) / 12) ** 2))
    offsets = (columns - centres) / (half_width * numpy.hypot(1, numpy.gradient(centres, axis=0)))
    # The thalweg moves from one bank to the other.
    depths_m = 4 + 0.2 * offsets * numpy.cos((rows - inflow_row) / 15)
    banks_m = numpy.zeros(rows.shape)
    if seed % 2:
        depths_m += 0.4 * numpy.sin(rows / 30 + random.uniform(0, 7))
        banks_m = numpy.kron(random.normal(0, 0.15, (9, 7)), numpy.ones((10, 10)))
    elevations = 50 - 0.002 * rows + numpy.where(abs(offsets) < 1, -depths_m, banks_m)
    line = [[10.0 * (centres[inflow_row, 0] + sign * (half_width + 2)), 895 - 10 * inflow_row] for sign in (-1, 1)]
    settings = (
        f"inflow = [{{line = {line}, file = 'series.csv'}}]\ngauge = [{{name = 'a', line = [[695, 100], [5, 100]]}}]"
    )
    assert run_terrain(tmp_path, elevations, f"{settings}\nclosed_edges = ['north']") is None
    expected = float(read_last_row(tmp_path / "output/gauges.csv")["discharge_m3_per_s"])
    assert (
        run_with_outlets(lambda line: run_terrain(tmp_path, elevations, f"{settings}\n{line}"), elevations, is_refused)
        is None
    )
    actual = float(read_last_row(tmp_path / "output/gauges.csv")["discharge_m3_per_s"])
    assert actual == pytest.approx(expected, rel=0.01)


def test_edge_inflow_across_a_valley_with_a_ditch_is_refused(tmp_path):
    elevations = make_leveed_plain()
    elevations[:, [0, 1, 42, 43]] += 8
    assert run_river(tmp_path, elevations) == DISCHARGE
    elevations[:, 6] -= 3.5
    assert "the inflow crosses a channel at" in str(run_river(tmp_path, elevations))


def test_stage_edge_that_omits_a_second_bay_is_refused(tmp_path):
    elevations = numpy.ones((30, 30))
    elevations[-8:, 12:] = numpy.nan
    (tmp_path / "tide.csv").write_text("time_s,level_m\n0,0\n12000,2\n")
    settings = "stage = [{edge = 'south', file = 'tide.csv'}]"
    assert run_terrain(tmp_path, elevations, settings) is None
    elevations[:, 11] = 5
    assert "omits the terrain below the stage" in str(run_terrain(tmp_path, elevations, settings))
