"""The names, the sections and the row limit of gauges.csv."""

import pytest

from test_flood import SEQUENTIAL, compare_local_with_sequential, run_forecasts
from test_flood_cycle import run_invalid_scenario, write_basin_scenario
from test_flood_inputs import read_rows


def test_only_a_name_that_starts_with_a_letter_is_unquoted(tmp_path):
    gauges = ", ".join(f"{{name = '{name}', point = [5, 5]}}" for name in ("＝A1", "１", "£5", "Évry", "河"))
    run_forecasts([write_basin_scenario(tmp_path, "basin", gauge=f"[{gauges}]")], tmp_path / "output", *SEQUENTIAL)
    assert {row["gauge"] for row in read_rows(tmp_path / "output" / "gauges.csv")} == {"'＝A1", "'１", "'£5", "Évry", "河"}


def test_row_limit_counts_all_members(tmp_path):
    settings = {"gauge": "[{name = 'a', point = [5, 5]}]", "members": 300, "outflow_interval_s": 1}
    assert "exceeds the limit of 1000000 rows" in run_invalid_scenario(write_basin_scenario(tmp_path, "a", **settings))


@pytest.mark.parametrize(
    "edge, line",
    [
        ("north", [[400, 400], [0, 400]]),
        ("south", [[0, 0], [400, 0]]),
        ("west", [[0, 400], [0, 0]]),
        ("east", [[400, 0], [400, 400]]),
    ],
)
def test_line_on_the_edge_of_an_inflow_has_its_discharge(tmp_path, edge, line):
    (tmp_path / "inflow.csv").write_text("time_s,discharge_m3_per_s\n0,20\n3600,20\n")
    settings = {"inflow": f"[{{edge = '{edge}', file = 'inflow.csv'}}]", "gauge": f"[{{name = 'a', line = {line}}}]"}
    compare_local_with_sequential([write_basin_scenario(tmp_path, "basin", **settings)], tmp_path)
    discharge = float(read_rows(tmp_path / "local" / "gauges.csv")[-1]["discharge_m3_per_s"])
    assert discharge == pytest.approx(20, rel=0.05)
