"""The names and the row limit of gauges.csv."""

from test_flood import SEQUENTIAL, run_forecasts
from test_flood_cycle import run_invalid_scenario, write_basin_scenario
from test_flood_inputs import read_rows


def test_only_a_name_that_starts_with_a_letter_is_unquoted(tmp_path):
    gauges = ", ".join(f"{{name = '{name}', point = [5, 5]}}" for name in ("＝A1", "１", "£5", "Évry", "河"))
    run_forecasts([write_basin_scenario(tmp_path, "basin", gauge=f"[{gauges}]")], tmp_path / "output", *SEQUENTIAL)
    assert {row["gauge"] for row in read_rows(tmp_path / "output" / "gauges.csv")} == {"'＝A1", "'１", "'£5", "Évry", "河"}


def test_row_limit_counts_all_members(tmp_path):
    settings = {"gauge": "[{name = 'a', point = [5, 5]}]", "members": 300, "outflow_interval_s": 1}
    assert "exceeds the limit of 1000000 rows" in run_invalid_scenario(write_basin_scenario(tmp_path, "a", **settings))
